# A household's 129th request cut its film

**Found by** a tester of the clients, on real processes.

**How it showed.** Nobody got 429, and the longest-running downloads were cut.

**Cause.** The limit on connections was that on requests, and closed the connection whose request was oldest.

**Fix.** Only an idle connection is closed, and there is room for those that get 429.

**Test.** `test_a_connection_that_is_being_answered_outlasts_the_idle_ones_of_its_address`.
