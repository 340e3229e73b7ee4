# Uploads stopped where a tunnel's ends had different MTUs

**Found by** a tester of the gate, with real packets.

**How it showed.** With 1280 at the gateway and 1420 at the tower, an upload got 18 Mbps without airfare and none with it.

**Cause.** The TBF that splits offloaded packets drops any frame over its burst, which was the local MTU plus 128.

**Fix.** The burst allows for 1,500 bytes at least. A longer frame does not enter the TBF, and is policed instead. A larger burst was rejected, since it would leave offloaded packets whole and give their senders longer turns.

**Test.** `gate/test_policing.py::test_a_frame_that_is_longer_than_the_interfaces_mtu_is_not_dropped`.
