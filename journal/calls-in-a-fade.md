# Three harms to calls in a fade

Each figure is from one run of `tests/gate/test_calls.py`, with a real kernel.

| case | before | after |
| --- | --- | --- |
| Three layered streams and a call of 0.9 Mbps, in a fade to 6 Mbps: the call's loss | 1.9% | under 1% |
| the same beside two downloads | 63% | under 1% |
| One flood in a cut to 1 Mbps, and four in a cut to 3: another household's longest silence | 8.7 and 6.9 s | under 1 s |
| Three uploads and a call, on an upward link that fades to 2.5 Mbps: the call's loss | 28 to 30% | under 1% |

## Upper layers

The gate reports what each link's films and calls use. The relay turns that into a ceiling on upper layers, for each stated link, channel and interface, by the rule that it uses on shared air. Admission, base layers and preemption do not heed it.
Lowering the capacity that the gate reports would have needed no new field, but would refuse starts whose base layers fit.

The room alone does not reach the call, since downloads take equal shares of it. So a call of up to 2.5 Mbps is sure of the share that it would have with no streams. A starved call also looked like a tunnel, because it offered more than its tiny share, and so claimed no room.

## Floods

HTB sends a class's own rate past its ancestors' ceilings, and then stops the whole link until the debt is paid. No request forgives that debt. So at each cut, if the calls that are offered do not fit in the capacity, the largest are held to one level. Scaling all of them in proportion would leave a real call 1% of the link beside a flood.
A household with no call is still sure of 300 kbps, so many floods that begin in the same half second run up a short debt.

## Uploads

The missing ICMP timestamps were a wrong guess: the call lost as much with them. It was over its equal share, and the gate dropped the excess. But upward packets have crossed the link before the gate sees them, so that helped nobody.
Upward, a call of up to 2.5 Mbps is now sure of half of the link. UDP that grows to fill that counts as a tunnel, and goes back to an equal share.

## What they cost an evening

`python -m benchmarks.sectors` ran the gate of `8976c1ae` and this one side by side on seed 731, on a machine with a load of 20 to 35. Each cell has the old gate and then the new one. No target of that benchmark was worked on, and those that were missed still are.

| as a multiple of the fixed tree's | Cubic | BBR |
| --- | --- | --- |
| dry video | 1.09, 1.08 | 1.03, 1.03 |
| video in a fade | 2.52, 2.54 | 2.33, 2.28 |
| dry downloads | 0.77, 0.78 | 0.88, 0.89 |
| bytes, with a faded tower's sectors together | 0.96, 0.89 | 0.88, 0.90 |
| a call's added p95, in ms | 54, 36 | 159, 243 |

On seed 5208 with Cubic, the two gates' ratios were within 0.02 of each other. The delays are probably the machine's: on other seeds the two gates had 60 to 420 ms, in varying phases.
