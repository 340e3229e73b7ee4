import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from airfare_lab.audit.signal import Signal

steps = st.lists(st.tuples(st.integers(0, 30), st.integers(0, 4))).map(sorted)


@given(steps, st.integers(0, 8))
def test_a_window_sees_just_the_values_that_it_spans(steps, tenths):
    signal = Signal.of(2, ((t / 10, value) for t, value in steps))
    for now in range(-2, 42):
        seen = [signal.at(t / 10) for t in range(now - tenths, now + 1)]
        assert signal.highest(tenths / 10).at(now / 10) == max(seen)
        assert signal.lowest(tenths / 10).at(now / 10) == min(seen)


@given(steps, steps)
def test_an_integral_sums_each_step(one, two):
    product = Signal.of(0, one) * Signal.of(1, two)
    times = np.arange(3.0, 35.0)
    assert product.integral(3, 35) == Signal.of(0, one).sample(times) @ Signal.of(1, two).sample(times)
