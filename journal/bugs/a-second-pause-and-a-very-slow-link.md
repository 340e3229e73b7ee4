# Resubscribing was too slow after a second pause, and too fast on a very slow link

**Found by** testers of the library. After a second pause of their home, 660 senders took 30 s to resume, against 3 s after the first. Behind 64 kbps, 500 senders never settled after one reset.

**Cause.** A connection remembered its pace after it had settled, so the next could not quicken. And the slowest pace, all in 30 s, was more than that link carries.

**Fix.** A settled connection forgets its pace. The floor gives way, down to five a second, if a paced connection ends while its heartbeats are arriving old. A paused home sends no old heartbeats.

**Tries.** With only that, the slow link reached 473 of 500 and began again. Subscriptions that had lapsed and been sent twice had used up the paced ones, so the last came in a burst. A lapsed one now gives its turn back.

**Cost.** The slow pace stays although the link recovers. After a dip to 32 kbps, a tester's senders once took 32 s to resume, against 9 s before.

**Test.** `tests/client/test_feed.py`.
