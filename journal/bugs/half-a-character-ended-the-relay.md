# Half a character in a billing file ended the relay at every start

**Found by** a tester of the stated limits, on real processes.

**How it showed.** LibreQoS's JSON had a lone `\ud83c` in a name. The relay crashed at the reload and at every restart, and no plan held.

**The cause.** Python's JSON reader accepts a lone surrogate, and nothing can encode one. The file's digest was taken outside the code that turns errors into refusals.

**The fix.** Such a file is refused with the text around that place. All that is done with the file's content is now inside one boundary, where any error is a refusal and the last good file stays in use. A gate that runs inside its relay begins again after an error, where it used to end the relay.

**The test.** `tests/daemon/test_odd_files.py` puts fourteen odd values at every place of such a file, and `tests/gate/test_lapses.py` fails the inner gate.
