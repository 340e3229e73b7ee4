# A stream was held to another's grant, or thinned with it

**Found by** the survey of `60a44b9`.

**How it showed.** Two cameras sent to one recorder's port. The one that passed through the other's home got 502 of its 4,000 kbps. Thinning either one also dropped the other's layers, even its base layer.

**The cause.** Both have the same address and port, which is all that the rules look at. Grants and thins were applied to every such packet.

**The fix.** A grant applies only to packets that enter the mesh at that relay. The enforcer also reads which streams cross the relay, four times a second, and thins a port only to the layers of the best stream that uses it.
So in a fade such a pair may be thinned less, until the senders have slowed down. A stream that starts or rises while its twin is thinned can lose layers for up to 0.4 s.

A second reader put back the test's single window, where it had been allowed 15 tries.

**The test.** `test_a_stream_that_only_passes_through_is_not_held_to_the_grant_of_another_to_the_same_port` in `tests/radio/linux/test_rules.py`, and `test_thinning_one_stream_leaves_the_layers_of_another_to_the_same_port` in `tests/radio/linux/test_enforcer.py`.
