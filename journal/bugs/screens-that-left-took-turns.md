# Screens that had left took turns with the stream, while the real viewer waited

**Found by** a tester of the clients, on real processes.

**How it showed.** On a path with room for one base layer, a viewer opened a film again three times, each time with a new session id. It waited for 51 s, and was told that other screens were using the air.

**Cause.** A screen that was held never counted as idle, even with no request under way. So its 15 s began only when the one before it had been dropped.

**Fix.** Behind another screen, only a request that is being held keeps a screen's place. In an outage, every screen keeps it as before. The first try still renewed every screen while the stream was being replaced, and the viewer waited 33 s.

**Cost.** A waiting player that asks for nothing for 15 s goes to the back of its household's queue.

**Test.** `test_screens_that_left_while_they_were_held_do_not_take_turns_with_the_stream`, in `tests/video/test_households.py`.
