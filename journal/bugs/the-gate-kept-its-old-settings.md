# The gate kept its old settings

**Found by** a tester of the operator's tools.

**How it showed.** A token was added to `relay.toml`, and the relay was restarted, as the documents say. The gate ran on and never started a stream again. New households and interfaces did not reach it either.

**Cause.** The gate read the file and the token once, and nothing restarts it with its relay.

**Fix.** The gate reads its files every second. Once they hold other valid settings, and the relay's status has their digest (`gate_digest`), it stops its streams and begins again with those. It logs settings that it cannot use, and `airfare doctor` fails them.
At first it took a relay that did not answer for one that was restarting. A tester of that fix showed that a paused gate then missed the change, and that a paused relay had the gate take a new token too soon.
`PartOf=` in its unit was rejected: every crash of the relay would then stop every household's stream.

**Test.** `test_a_gate_takes_up_a_new_token_and_new_households_when_its_relay_is_restarted` in `tests/gate/test_gateway.py`.

**What is left.** A gate whose `[gate]` table has been removed runs on until it is stopped, and its `log_level` changes only when it is restarted.
