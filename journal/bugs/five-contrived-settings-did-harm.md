# Five contrived settings crashed or froze the programs

**Found by** a tester of the stated limits, on real processes.

**How it showed.** A curve of numbers like 1e-300 crashed the gate, and a link of 1e-320 Mbps lifted all plans. A NUL in a path, or thousands of nested brackets, crashed both programs. A malformed ceiling of 30,000 digits froze the relay for 18 s.

**The cause.** The first two had no lower bound. The next two raise errors that the readers did not expect. The pattern for a number could split a run of digits at any place.

**The fix.** Each is refused with the name of its setting, and the pattern has one way to match.

**The test.** `tests/daemon/test_odd_files.py`.
