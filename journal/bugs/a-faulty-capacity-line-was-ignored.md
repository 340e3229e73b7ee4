# A faulty line in a capacity file was ignored in silence

**Found by** a tester of the operator's tools. With `a 6,5` and a bare `40`, the link to a was granted 16 Mbps, and no tool said why.

**Cause.** The reader skipped what it could not parse, so the neighbour fell to the bare figure.

**Fix.** Such a line makes its neighbour's figure unknown, so the last one stays, or else `unknown_mbps`. The log names the line once a minute, and `airfare doctor` does too. So they do for a file that cannot be read, or is not UTF-8.

**Cost.** A file with a comment in Latin-1 now gives no figure, and a message.

**Test.** `tests/radio/linux/test_capacity_file.py`.
