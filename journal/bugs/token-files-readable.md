# The files that take tokens could be read by all

**Found by** the survey of `60a44b9`.

**How it showed.** The packages installed `origin.env` and `map.env` with mode 644.

**The cause.** The build gave every file that mode, and left it to the operator to change it.

**The fix.** They ship with mode 600, and an upgrade takes the right to read from others. Only systemd reads them. Their text is unchanged, so that dpkg does not ask about a file that an operator has edited.

**The test.** `tests/package/check.sh`, which `make deb-test` runs.
