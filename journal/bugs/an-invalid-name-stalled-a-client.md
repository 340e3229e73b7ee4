# One invalid name stalled all the streams of a client

**Found by** a tester of the clients.

**How it showed.** `Sender.follow` of `café` kept every other stream of its `Client` stalled, and `airfare stream watch café` hung.

**The cause.** The home closes a WebSocket at an invalid order. All senders then subscribed again on a new one, the bad one too.

**The fix.** The library checks the name before it subscribes, and raises `Rejected` for that sender alone.

**The tests.** `test_an_invalid_name_is_rejected_and_never_sent_on_the_shared_connection`.
