# A large download was cut after a minute's outage

**Found by** a tester of the clients and connectors.

**How it showed.** In front of nginx, a segment of 10 MB that was held through an outage of 70 s ended early.

**Cause.** The origin reads nothing while it holds a viewer, and nginx hangs up on such a reader after 60 s.

**Fix.** The origin asks the server for the rest, and takes it only if it has the same `ETag` or `Last-Modified`. It gives up if an attempt brings nothing. A server that sends neither header, or no length, still cuts the download.

**Test.** `test_a_download_goes_on_after_the_server_has_hung_up_on_a_held_reader`, in `tests/video/test_upstream.py`.
