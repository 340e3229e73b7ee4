# The origin took an abandoned stream for an operator's stop

**Found by** a tester of the clients and connectors.

**How it showed.** An origin was cut off from its relay for 460 s. It then cut the downloads that it had held, and answered 410.

**Cause.** The relay had ended the streams as `abandoned`, and the origin did not read the cause.

**Fix.** A stream that ends as `abandoned` or `lost` is an outage. Its viewers stay held, and the origin asks for another stream.

**Test.** `test_a_held_download_goes_on_although_the_relay_has_given_its_stream_up`, in `tests/video/test_streams.py`.
