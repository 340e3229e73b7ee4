import pytest

from tests.protocol.ledger.sagas import Saga
from tests.protocol.ledger.stories import Story


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
def test_no_sender_is_told_anything_wrong_in_a_random_story_with_one_bad_disk(seed):
    Story(seed).play()


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
def test_no_sender_is_told_anything_wrong_in_hours_of_reused_names_and_changing_neighbours(seed):
    Saga(seed).play()
