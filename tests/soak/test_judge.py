import math

import pytest

from tests.soak.judge import call_complaints, complaints
from tests.soak.story import Home, Use

STEADY = [4000] * 300


@pytest.mark.parametrize("use", Use)
@pytest.mark.parametrize(
    ("shaped", "words"),
    [
        (STEADY, None),
        ([2900] * 300, "from 0 to 300 s"),
        ([5000] * 100 + [1000] * 30 + [5000] * 170, "1000 of 4000 kbps from 100 to 130 s"),
        ([5000] * 100 + [0] * 9 + [5000] * 191, "nothing for 9 s"),
    ],
)
def test_a_household_that_is_slowed_or_cut_off_is_named(use, shaped, words):
    found = "\n".join(complaints([Home("farm", use, [range(300)], 4000, 2)], [shaped], [STEADY]))
    assert words in found if words else not found


@pytest.mark.parametrize(
    ("second", "words"), [([0.01] * 50, None), ([math.inf] * 50, "lost 6.7%"), ([0.2] * 50, "a p95 of 0.200 s")]
)
def test_a_call_that_loses_or_waits_for_one_second_is_named(second, words):
    calm = [[0.01] * 50] * 300
    found = "\n".join(call_complaints([], {"call": [*calm[:100], second, *calm[101:]]}, {"call": calm}))
    assert words in found if words else not found
