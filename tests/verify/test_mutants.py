from verify.mutants.plant import by_hand, load_catalogue


def test_every_planted_mutant_still_matches_its_source():
    """`make mutants` would notice too, but it is too slow to run at every change."""
    assert not [f"{bug.file}: {bug.name}" for bug in load_catalogue().planted if by_hand(bug) is None]
