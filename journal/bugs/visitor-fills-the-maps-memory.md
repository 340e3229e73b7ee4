# A visitor could fill the map's memory

**Found by** a reviewer. Which review it was is not recorded.

**How it showed.** In a review: the map took any number of connections, each with a megabyte of unfinished headers.

**Cause.** It ran its web server without the limits that the API and the origin have.

**Fix.** It uses `serving` too, with at most 256 connections.

**Test.** `test_a_visitor_cannot_park_a_megabyte_of_headers_on_a_connection` in `tests/map/test_lying_relays.py`.
