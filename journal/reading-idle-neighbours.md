# Reads must include idle neighbours

**The problem.** A read used to skip neighbours that were last known to be idle. The argument was that a relay which turns busy reads
everyone, and so tells them. That is enough for two links. Writing the model of three showed that it is not enough for three: the
model needs "a read brings *every* neighbour's board up to date", and I could not justify that for a neighbour that was skipped.

There is room for two of the links X, Y and Z, whose guards hear each other. X turns busy and polls; Y answers, and the poll to Z is lost.
Y then raises, and sees X. Z raises and sees Y, but skips X as idle. X's second poll reaches Z. Each has seen one rival, and all three
commit. It also needs the pushes of the boards to be lost meanwhile, so no random run had found it. Scripted, on real relays, it happens
every time: `test_three_links_do_not_all_commit_when_one_guard_has_not_heard_that_another_is_busy`.

| option | cost | |
| --- | --- | --- |
| leave it | none; it takes many chosen losses at once | a wrong answer, however rare |
| a relay that turns busy tells everyone, and only then reads | two more hops, 0.3 s, on nearly every start | not built |
| an answer says how old the neighbour's last read is, and the newcomer reads again if it may have been skipped | a field, a comparison of durations, and a second round across both ends | not built |
| **read everyone** | 7.36 to 7.55 kbps of control a relay; starts 2.23 s at the median either way | chosen |

The figures are from one evening of 150 relays and 70 streams. I had expected reading everyone to cost far more. But where links are busy,
most neighbours are busy too. It also deleted the bookkeeping of who had been told what.

It is dearer in two places. A dead neighbour that was idle now holds up one read for the 1.05 s that it takes to find it silent. And on a
real channel every answer is a frame of its own, so answers to polls are the largest part of control traffic there.

The old design is kept as the planted bug "a read passes over neighbours that were idle" in `verify/mutants/catalogue.toml`.
