# After an upgrade, the history said that a link had faded

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A link of 10 Mbps was stated as 40. Its earlier full minutes were then called a fade.

**The cause.** A link's usual capacity was the best within six hours on either side.

**The fix.** It is the best before that time.

**Still open.** A link that is stated lower than before reads as a fade for six hours.

**The test.** `test_a_link_that_is_upgraded_later_is_not_said_to_have_faded`.
