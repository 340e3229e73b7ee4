# Finding neighbours without a counter

**The problem.** An idle relay's protocol is nearly silent, so the radio has to find neighbours itself. What it reports
matters: a relay with an empty disk waits for every linked neighbour, and a hold waits for every neighbour's echo. So a
false neighbour, replayed from a recording or unable to hear us, can block a relay.

**Options.** Only the last was built; the others were rejected on paper.
- *Signed beacons with a timestamp.* Rooftop boards boot with no clock.
- *Read the neighbours from babeld.* It ties us to one routing daemon, and does not show that a relay runs there.
- *RFC 8967's counter and challenge.* Right for the protocol's datagrams, which must each be used once. For beacons it
  needs two more messages, and a third mechanism to show that the link works both ways.
- *Echoed tokens.* Each beacon has a new random token and echoes its neighbours' latest. All we believe is "it was alive
  and heard me when I sent that token". A replay says nothing new, a one-way link never counts, and nothing is saved.
  A beacon with one neighbour is 78 bytes, and each further neighbour adds 6.

**How long to go on hearing.** A proof needs two beacons in a row to get through, and multicast is never retried. Two
`Discovery` objects, a beacon a second, 10 hours of independent loss; neighbours wrongly lost an hour:

| heard for | 5% loss | 20% | 30% |
| --- | --- | --- | --- |
| 4 s | 3.1 | 75 | 189 |
| 6 s | 0 | 4.3 | 26 |
| **10 s** | 0 | 0 | 0.4 |
| 15 s | 0 | 0 | 0 |

A long time costs little, since streams do not wait for it: when a relay died they stalled after 1.0 s, on the protocol's
own silence. Real loss comes in bursts, which this does not model.

**What it costs.** A relay waits 2.5 s before its first survey, so that the survey is whole. That is most of the 3.2 s in
which streams resumed after their home crashed. A relay that comes back with an empty disk cannot know of a neighbour that
was dead all along. Beacons, babeld and an idle relay together put 2.1 kbps on a wire. An idle relay took 0.4% of a server's
core with one wire, 0.7% with three, and 1.4% with two and a capacity file, on a busy machine; it wakes ten times a second
whether or not anything has changed, which could be improved.
