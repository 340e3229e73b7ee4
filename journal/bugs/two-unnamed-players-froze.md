# Two players of one title in one home both froze, on an idle mesh

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of the clients, with mpv and real relays.

**How it showed.** A film of 60 s took 89 s and 97 s. With a name for each screen, it took 61 s.

**Cause.** Stock players give no name, so the two were one viewer. Each was sent the rendition that the whole grant carries.

**Fix.** The origin counts the runs of consecutive segments that go on side by side (`viewers/playheads.py`), and divides the share by that. The same case then took 61 s and 66 s.

**Cost.** A player whose requests look like two runs gets a lower rendition for up to 15 s.

**Tests.** `tests/video/test_unnamed_players.py`.

**What is left.** The two still have one screen's ladder and one base layer between them. So both freeze if the grant cannot carry the lowest rendition twice (`test_the_stream_can_carry_the_lowest_rendition_for_both`, an expected failure). A live channel that is sent as one endless file is not counted.
