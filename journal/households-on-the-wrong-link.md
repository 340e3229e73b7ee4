# Finding households that the files misplace

## The problem

A household that is behind a stated sector, and is not filed there, is not counted on it. The gate takes its download for a fade and slows the others, and its TCP takes what they give up. On a real sector of 8 Mbps the listed households fell to 0.8 Mbps each, and it rose to 6.3.

## The options

| option | why it was or was not chosen |
| --- | --- |
| Hold every unplaced household to the share of the most faded link | It slows innocent households for another sector's rain. |
| Send the suspect a train of large packets, and see whether the link's next probe waits | It is decisive, but costs airtime for each pair of a suspect and a link. Not built. |
| Compare the suspect's rate with the link's | It needs no ping. But a full uplink or tower makes innocent rates mirror each other too, and a link that carries only calls shows nothing. Not built. |
| **Compare the suspect's delay with the link's** | The learner already makes that queue rise and fall every few seconds. |

Only changes of delay are compared, since the two baselines can differ. Only turns from rising to falling and back count, since rain can begin two fades together. Six turns move a household.
With real TCP, in four runs, all six strays that answered pings were moved, after 7 to 22 s, and then had about their neighbours' shares. One of them was put on its tower in place of its sector, while all that tower's sectors had queues.

## What failed

- **Two learners can keep time.** In the fluid model, links that faded to 12 and 5 Mbps at one moment had the same sawtooth, and a household was moved wrongly. A likely suspect's own learner is now delayed once by 0.8 s.
- **A queue that stays full has no turns.** An unlisted household had no learner of its own if other unlisted ones were on free sectors. It now gets one. Six strays still kept the queue full between them, so those that wait as long as the link's own households are slowed together, for a second at a time.

## What remains

A household that answers no ping is not found. Nor are all the strays when six of a sector's ten filed households are really on its neighbour: they speak for their filed sector, and the queue is put on the tower. That was 3 of 32 cases with six strays.
