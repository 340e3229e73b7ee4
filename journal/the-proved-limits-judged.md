# The proved limits, judged again

The documents had come to list many cases as "proved limits", which nobody then tried to mend. A reviewer, a model that had written none of them, judged each by one rule:
**a limit stands only if waiting and refusing would each break one of the project's five original promises too.** A time or a margin that the documents added, such as the 10 s for an answer, does not count.
The verdicts come from reading. None of the proposed fixes has been tried.

## Bugs, and no limits

Each is now in [the known issues](../docs/known-issues.md), with a strict expected failure. A star marks a test that is new.

| case | why it is not proved, and the fix | test |
| --- | --- | --- |
| A start is squeezed in after 40 s of a rival's silence. | The start can wait. Its owner has since mended the usual case. | `test_no_way_round.py` |
| A start that fits is refused after 9 s of total loss. | It can get 503 until the route is withdrawn. | `test_needless_refusals.py` |
| An overload lasts 4.5 s beside a pending start. | The rule of preemption need only be deterministic. Let a start that is still pending at a fade always yield. | `test_pending_starts_in_a_fade.py` |
| An overload lasts 2.4 s after a slight fall and a deep one. | That a wobble of 2% counts as stable is our own term. On the slowest routes the first cut can be deep. | `test_grace.py` |
| Utility dips when the best allocation changes. | Likewise. Where the old allocation still fits and is within 5%, the exchange can wait for ever. | `test_busy_links.py` |
| Clocks order the caps of two boxes. | Replicas can save the clocks that they have seen, or the second box can refuse. | `test_order_of_caps.py` |
| Of two boxes' streams of one name, one ends as `lost`. | A start without `new_name` can wait for a majority of the roster, for as long as that takes. | `test_spare_boxes.py`* |
| A gateway with no neighbour loses changes with its disk. | It can refuse them. | `test_tails.py`* |
| A stream to a public address that was never routed is `active`. | Without `mesh_prefixes`, it can be refused. | `test_cut_off.py` |
| A router deep in a tail drops packets in silence. | A viewer that stops answering can be stalled, and one that never answered can be refused. | `test_scout.py`* |
| A claimed capacity is too high. | Downloads can wait, and rise slowly. 1,684 base packets of 12 Mbps were lost in a flood of 4 s. | `test_shared_air.py`* |
| A stopped relay's downloads cost base packets. | That a router fails open is our own choice, and a good one for households. Its last fence could stay. 1,477 were lost. | `test_shared_air.py`* |
| Routing moves a stream onto a full channel. | A fence could always keep the air's queue short. 121 were lost. | `test_shared_air.py`* |

## Limits that stand

| case | what waiting or refusing would break |
| --- | --- |
| Old streams wait for a quorum. | This is the wait, and to go on can undo a confirmed change. How few deaths cause it is a choice, so those cases stay among the known issues. |
| A replica that no disk within reach names | Every restart looks like this, so no stream would ever resume. |
| A box that is cut off lists a stream that a second box has stopped. | It must report its streams as stalled. |
| An abandoned stream goes on after a spare box. | Nobody had asked for its stop, and to end it can lose a confirmed start. |
| Two histories that have each missed the other's `--trust-disk` | No wait brings evidence, and the stream is owed its base layer. |
| A silent rival's airtime goes to preempted streams and upper layers, and the wrong stream may be preempted. | Beside a dead relay, base layers that fit and the optimum would be withheld. |
| A stream stalls on a whole route. | A silence must be reported as a stall. That 1 s is enough follows from our own 3 s, and stays a known issue. |
| A paused relay holds a cut, or cannot thin before a bridged radio. | Stalling at every short pause takes base layers, and granting no upper layers misses the optimum. |
| Capacity keeps falling under the base layers. | Preempting ahead takes base layers that fit. |
| Forged packets | To drop them drops the real ones. |
| Other traffic has 4% beside base layers of over 91%. | Admitted base layers come first. |

Two cases are neither. No stream crosses a first router that answers no ping: that is already a refusal, and is now among [the limits of mixed meshes](../docs/mixed-meshes.md#limits).
A `.ts` file that was cut between two packets has the very bytes of a recording that was stopped there. So the answer is right for that input, and no test can demand both. Refusing would refuse every `.ts` file.

## The 21 promises that had been narrowed

| promise | now |
| --- | --- |
| Every exception is a bug. | As above. |
| The 3 s of a stall hold if the home dies or pauses. Prices hold however late the neighbours return. | Both sentences are restored. A pause and then a crash is a known issue. |
| A stream that nobody has followed keeps its rank. | Mended, but for one known issue. The audit's excuse is gone. |
| Longer overloads; lost base packets; streams that go on or are listed beside a second box; 4% for other traffic | Each is a known issue, or a limit that stands. |
| A start's ten minutes; changes that wait with no bound; a queue of ten frames | Known issues. The changelog now gives the first two. |
| Two replicas in place of a majority; a quorum in place of one disk; the time to restore a class; redirects to other servers | The changelog now says so. |
| No rollback; a second more on radio links; 10,000 streams; next hops that cannot be foreseen | The changelog already said so. |
| A gate's grant is no floor. Fewer titles are steered. | The changelog says so. That lending slows over 125 borrowers is only in the gate's page, and `make players` still excuses, and shows, a freeze that nginx has too. |

## The 17 contradictions

| subject | now |
| --- | --- |
| The wait after a lost disk, rollback, a `busy` start's place, other traffic's share, `--trust-disk`, clocks, a player's freeze, the plain shaper, clashing hashes | Already mended. |
| Restored disks, empty disks, the finality of a stop, `waited_s`, a failed gate, late starts | Mended in this review. |
| The time of a stall | The promise is 3 s. The longer times are known issues, and D12 only bounds them. |
| Prices | The promise is 30%. The audit is coarser, and its page now says so. |

## Later arguments

Another reviewer, also a model that had written none of them, judged these by the same rule.

### A start that was written but not answered

**This is proved only for a sender that does not show that it still waits.** Its home's disks can be those of a confirmed start. To refuse it would undo that start, and to withhold its rank would keep it from its base layer.

A sender that comes back with a second number shows that it has had no `ok`. `8b693ecc` refused such a start, so that case is no limit, however hard its rule was to get right.
Nor is the case confined to the last round trip before a crash. In the attempt to admit every written start, which was left out, a row was written at 1.6 s, the home's disk then filled, and the home crashed at 30 s. That start got `ok` at 56 s, and preempted a stream.

### The dip before a start that has waited for 30 s

**The dip is proved, and its length is not.** Others must slow down before the start begins. Refusing would avoid it, but so it would for every start on full air, and the promise is only for stable conditions. A start that is being admitted is a change of demand, as the audit already holds of its request and its answer.

So the audit should not count the handover. The narrowest allowance is: *a steady state ends 2 s before the `ok` of a start that was pending in it.* The 2 s are what a cut may take after a change of capacity.
It would cover only `optimum`, only a start's first `ok`, and no refusal or 503. Each use would be counted. The wait itself must stay judged, since waiting starts have held others at their base layers before.

That would clear seed 72002613, whose dip begins 0.8 s before the answer. Seed 72004111, with 3.7 s, would stay wrong. Seeds 72002392 and 72004257 show no dip at `5684f6df`. The audit had no such allowance at `b0a9afca`.

### [The ledger's cases](what-two-boxes-cannot-know.md)

| case | verdict |
| --- | --- |
| Two caps after two uses of `--trust-disk` | It stands, as before. |
| A dead neighbour that is no longer a replica | It stands as a wait. Going on can undo a confirmed change after two old images. |
| A full disk with one replica | The wait is rightful for a sender that shows no version. The argument does not say why a home could not rise above one that is shown. |
| The caps of two boxes, and one name at two boxes | Not proved. The order cannot be found afterwards, but the box in doubt could have refused the cap or the start, which breaks no promise. |
| An abandonment by a spare | Not proved. Abandonment is our own rule, and a box could leave such a stream stalled. |
| A gateway with no neighbour | Not proved. Refusing every start there is useless, but breaks no promise. |

### [The routers' cases](what-a-router-cannot-know.md)

| case | verdict |
| --- | --- |
| A sudden deep fade behind a bridged radio, and rivals that cannot decode each other | They stand for the first losses, since to grant no upper layers would miss the optimum. How long the losses last is not proved. |
| A start under ECMP, a limit from another branch, and a rise in delay that slows downloads | Each is already the refusal or the wait, and breaks none of the five promises. The 20 s and the second dip are not proved. |
| A router that drops a stream in silence | The two worlds do look alike. But elsewhere a silence is reported as a stall, and a viewer could be required to answer. It stays a bug. |
| Viewers that answer no ping stall one by one. | Not proved. They could be refused. |
| The first flood from a radio that claims too much | Not proved. Downloads can wait. |
