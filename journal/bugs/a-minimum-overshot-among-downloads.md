# A minimum took too much from downloads

**Found by** a tester of the gate, with real packets.

**How it showed.** In the manual's example, a minimum of 10 Mbps got 14.5.

**Cause.** Its turn was sized as if the other downloads kept their whole turns.

**Fix.** It is sized against the turns that they really have. It gets 10.8 Mbps, since turns are rounded up by up to a tenth.

**Test.** `gate/test_max_min.py::test_a_download_gets_its_minimum_and_little_more`.
