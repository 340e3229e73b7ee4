# Some files with a byte order mark, or in UTF-16, were refused with no cause

**Found by** a tester of the operator's tools. The map's token, a ladder, and the relay's own files.

**Cause.** Each had its own call to read it.

**Fix.** One function decodes UTF-8, skips the mark, and names the cause. The relay's own files still replace bad bytes, so that a comment in Latin-1 stops no relay, and their messages name UTF-8.

**Test.** `tests/model/test_text.py`.
