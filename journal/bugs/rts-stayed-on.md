# RTS/CTS stayed on after a restart

**Found by** the survey of `60a44b9`.

**How it showed.** It stayed on with no hidden sender, which costs a tenth of the channel.

**The cause.** A new process took it to be off, and so never turned it off.

**The fix.** The relay applies its choice once, 60 s after it starts. It costs nothing.

**The test.** `test_rts_is_turned_off_again_after_a_restart` in `tests/radio/linux/test_rts.py`.
