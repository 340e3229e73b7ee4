# `send` left its stream running when a proxy turned its WebSocket away

**Found by** a tester of the clients.

**How it showed.** nginx with its defaults answered the handshake with 400, or once with 429. `send` raised `Rejected` and did not stop its stream. An origin then booked another every few seconds, until one viewer had filled the mesh.

**The cause.** `send` took any `Rejected` to mean that its start had changed nothing, even after the `ok`. And every status under 500 was final.

**The fix.** After an `ok`, `send` stops the stream whatever ends it. After `Rejected` it does so [as its asker](send-stopped-anothers-stream.md), since the home may have forgotten the stream. 408, 425 and 429 are retried. The API's page has the settings for nginx.

**The tests.** `test_a_stream_whose_subscription_a_proxy_turns_away_is_stopped` and `test_a_stream_whose_subscription_a_proxy_only_puts_off_subscribes_again`.
