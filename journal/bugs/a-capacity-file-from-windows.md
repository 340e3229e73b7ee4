# A capacity file lost its first line to a byte order mark

**Found by** a tester of the operator's tools, by reading. A comment after a figure was misread too.

**Cause.** The mark became part of the name, and a line's last word was its figure.

**Fix.** The file is read as `utf-8-sig`, and ` # ` begins a comment.

**Test.** `tests/radio/linux/test_capacity_file.py`.
