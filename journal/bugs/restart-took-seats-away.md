# Seats changed hands at a restart, and outlived the gate

**Found by** a tester of the clients.

**How it showed.** Six of sixteen households lost their seats to latecomers when the relay restarted. With the gate dead, the seated stayed unshaped for good.

**The cause.** Seats were only in memory, and one that was held was always renewed.

**The fix.** A seat is a row of the store. It is not renewed once no gate has shaped for 10 s.

**The test.** The last two tests in `tests/daemon/test_saved_bookings.py`.
