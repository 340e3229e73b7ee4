# nginx held a follower's grants back

**Found by** a tester of the clients.

**How it showed.** Behind nginx with its defaults, a follower of `/v1/streams/NAME/grants` got nothing until the stream stopped.

**The cause.** nginx buffers an answer unless it is told not to.

**The fix.** The events come with `X-Accel-Buffering: no`.

**The tests.** `test_nginx_is_told_not_to_hold_grants_back`.
