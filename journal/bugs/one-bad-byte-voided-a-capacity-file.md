# One bad byte voided a capacity file

**Found by** a tester of the fix for faulty lines. With a comment in Latin-1, a link of 2 Mbps stayed granted 4,000 kbps.

**Cause.** That fix read the file strictly as UTF-8, and kept the old figures if it could not.

**Fix.** Bad bytes are replaced again, so they spoil only their own line, and its complaint names UTF-8.

**Test.** `test_a_comment_in_latin_1_spoils_no_figure`.
