# The gate kept its old settings

**Found by** a tester of the operator's tools.

**How it showed.** A token was added to `relay.toml`, and the relay was restarted, as the documents say. The gate ran on and never started a stream again. New households and interfaces did not reach it either.

**Cause.** The gate read the file and the token once, and nothing restarts it with its relay.

**Fix.** The gate reads its files twice a second. Once they hold other valid settings, and the relay stops answering, it stops its streams and begins again with those.
`PartOf=` in its unit was rejected: every crash of the relay would then stop every household's stream.

**Test.** `test_a_gate_takes_up_a_new_token_and_new_households_when_its_relay_is_restarted` in `tests/gate/test_gateway.py`.

**What is left.** A gate whose `[gate]` table has been removed runs on until it is stopped, and its `log_level` changes only when it is restarted.
