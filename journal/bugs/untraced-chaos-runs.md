# Chaos runs that are not traced

**Found by** chaos, among about 35,000 fresh runs. They are open, and no fix has been tried.

| run | what broke | what is known |
| --- | --- | --- |
| 50017152 | A stream was still stalled 35 s after the last relay came back. | The ledger is right. Its home crashed just as the start was committed, before anyone had followed it, and its sender shows no version. So it gets only free air, which is a known issue, and base layers fill its group. |
| 50019245, 50019298 | A stream resumed 4.7 s or more late, and 1.1 s late. | Both follow a power cut with an empty disk, and neither failed at `936e60f`. The new debt of a relay with an empty disk may be the cause. |
| 51000087 | A start had no answer until a dead neighbour came back, six minutes after a power cut. | It is the known wait of a home with two voters, for a start that was first sent before the restart. The link to its third neighbour first worked after the power cut, but the judge counts that one too, and so does not excuse the wait. |
| 71000422 | A stream stayed stalled for 25.6 s on a whole route. | Its home lost its power 0.4 s after the start was sent. It resumed 0.4 s after the last dead relay came back. |
| 71001764 | A preempted stream resumed 0.4 s late. | A dip of 0.2 s had preempted it, and two relays nearby were down. |
| 127700060 | A start was answered after 12.1 s. | It was one of many that raced, while some relays were down. |
| 50001329, 50005252 | A start was answered after 10.8 and 10.4 s. | One has slow processors, and the other a loss in one direction. |

**Tests.** `test_starts_and_resumptions_are_in_time_after_many_crashes`, in `tests/lab/chaos/test_past_failures.py`, is an expected failure.
