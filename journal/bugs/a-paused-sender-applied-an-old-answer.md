# A sender that was paused during its start applied an old grant

**Found by** a tester of the clients.

**How it showed.** A sender was paused just after it had sent its start. The route broke, and 5 s later the sender woke and applied `active` for 1.05 s.

**The cause.** The grant's 1.05 s were counted from when the answer was read, and it can wait in a buffer for 12 s. So can the first grant of a new connection, before a heartbeat has set a deadline.

**The fix.** One timer for each `Client` notices when the process has not run for 1.05 s. A start that such a pause has touched begins with its subscription, as at a slow home, and a connection is replaced.

**The cost.** That timer wakes ten times a second while the client starts or follows a stream.

**The tests.** `test_a_grant_that_came_with_its_start_while_the_sender_was_paused_is_not_applied` and `test_nor_is_the_first_grant_of_a_new_connection`.
