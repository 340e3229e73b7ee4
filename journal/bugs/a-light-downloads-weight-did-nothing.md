# A download's weight under 1 did nothing behind a learned limit

**Found by** a tester of routers with no relay.

**How it showed.** Two downloads with the weights 0.25 and 1 got 8.6 and 8.7 Mbps.

**The cause.** At a learned fence the turns decide. A download's turn is one frame, and HTB cannot give less.

**The fix.** While a queue has such a download, all of its streams' turns are four times as long.
At first only the downloads' were. A tester then saw a film get 14 of 20 segments beside a weight of 0.9, since its rests grew too short for the gate to take it for a film.

**The cost.** Meanwhile a packet can wait longer for its turn.

**What is left.** With no gate, offloaded packets are not split in a household's fair queue, and each turn sends a whole one. Splitting them for the light household alone would leave it far under its weight.

**The test.** `test_a_download_with_a_weight_under_1_has_a_shorter_turn_than_others`.
