# A renamed only neighbour

**Found by** a tester of the operator's tools.

**How it showed.** After the documented rename of a leaf's only neighbour, the leaf could save nothing, and after a restart it never became ready. No metric showed it. Release 1.0.0 went on after 15 s.

**The cause.** The old name was the leaf's only voter, and [voters never change by force](a-forced-change-of-replicas.md).

**It is not fixed.** The leaf cannot tell a rename from a neighbour that is switched off while another has come into range. Suppose that it went on after some wait, and confirmed a stop through the new neighbour.
One old disk at the leaf, with the first neighbour back and the second off, would then give a whole quorum without that stop. Only the operator knows that the old name will not return, and says so with `--trust-disk`.

**What was done.** The steps for a rename now say that. `airfare_missing_voters` and the alert `RelayCannotSave` show the wait.

**The test** is `test_a_home_saves_again_after_its_only_neighbour_is_renamed`, which is expected to fail.
