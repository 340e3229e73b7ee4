from verify.books import cases
from verify.explorer import explore


def test_the_books_count_a_flow_in_full_while_its_permit_rises_and_falls():
    """It also shows within `make test` that the model still fits the classes that it drives."""
    failure = explore(cases(quick=True)[0]).failure
    assert failure is None, str(failure)
