# What a router cannot know

This sorts the routers' open bugs by reasoning. Only the flush was measured and tried.

## No design can avoid these

| case | why |
| --- | --- |
| A sudden deep fade behind a bridged radio costs base packets. | The radio's queue knows no layers, and shows the fade only by filling. To lose nothing in any fade, no stream could ever rise above its base layer, which breaks the promise of utility. |
| Rivals that cannot decode each other take the same air. | Each sees what it would see in a fade or beside a stranger's network, and no message passes. They can only learn a lower capacity. |
| Viewers that answer no ping stall one by one. | Their router spares about one error for each pause, and silence is what a whole route gives too. Stalling them all on one error would stall streams with whole routes. |
| A start under ECMP is refused. | The kernel hashes fields that the stream does not name, such as IPv6's flow label. The refusal is right, and `doctor` names the setting. |

## These could be better

| case | what it would take |
| --- | --- |
| A sender behind a bridged radio takes 4 s to slow down, and ordinary 802.11 evenings lose up to 1% of base packets. | Some loss is the only way to learn a capacity, but these amounts are not proved to be the least. Faster cuts were not tried. |
| A grant ends at a relay that does not list its onward interface. | Refusing each route that a routing daemon leads out of an unlisted interface would also refuse households whose own routers run that daemon. Listening for beacons there would tell the two apart, if the far relay lists its end. |
| Small payloads get less than their grant. | They take more airtime than was reserved, so passing them all would overload the group. A start would have to state its packet size. |
| A sender far over its grant loses nearly all of its fragmented datagrams. | The queue would have to drop whole datagrams. A sender that keeps to its grant loses none. |
| A flush of the firewall lifts every limit for a moment. | Each stream would need a tc filter besides its nftables element. On busy cores the tables were back after 0.14 to 0.30 s, in five flushes. A table with `flags owner` survived a flush. But a firewall that was saved beside it then failed to load as a whole, which is worse, and the table vanished with its process. |
| A player with rests under 0.4 s counts as a download. | Once it is starved, its packets are those of a download in pieces. A trial as a film would not show a rest until its buffer had filled. Timing rests from the last acknowledgement would only move the threshold, and counting all pieces as film would give updates a film's share. |
| A weight under 1 does little for offloaded packets. | A queue that splits them, which would replace that household's fq_codel and put its calls behind its downloads. Nesting the two needs a kernel with fq_codel to test on. |
| A household to which a whole pool is routed can fill the gate's table. | A limit for each next router. That would also hit a router that really has the pool's households behind it, and a slow forger would pass a limit on the rate. |
| Any machine beside an IPv6 sender behind a router can use its grant. | Counting only the address that asked, which silently takes the grant from a sender that has two. `?source=` does that by choice. |
| A home does not notice that its firewall drops a stream with a `match`. | A second copy of the streams' maps before the firewall, since those packets have no mark yet. |
| A router whose relay has stopped costs its neighbours base packets. | It could keep its last fence, at the cost of its households' speed. |
| A reroute onto a channel full of downloads loses packets for a second. | A standing fence on every channel, which would slow households where no stream runs. |
| A stream to a public address that was never routed or listed is `active`. | Refusing it, and with it every upload to the internet, which looks the same. |

The last three were first listed as unavoidable. A reviewer pointed out that each has a remedy, though a costly one.

## More on what measuring cannot show

Each row gives two worlds that look the same to a relay, and in which the brief asks for opposite things.

| case | the two worlds |
| --- | --- |
| A stream is `active` behind a router that drops it in silence. | In the other world, a firewall in the tail has begun to drop only pings. The viewer of a layered stream sends nothing back. Stalling both would deny an admitted stream its base layer for good, although it fits. Only a report from the viewer would tell them apart. |
| A limit that was learned on one branch refuses a viewer on another. | In the other world, the viewer is behind the same bottleneck. Once the queue has drained, its pings are as quick in both. Admitting it would squeeze a start in, and refilling the queue to find out would cost the others packets. Tracing routes would show that the branches part, but not whether the bottleneck lies before that. |
| The first flood from a radio that claims too much costs base packets. | In the other world, the claim is true. Nothing differs until that much is sent. A fence that rose slowly would lose less, at the cost of every honest download, so only some loss is proved, and not today's amount. |
| A rise in delay slows a tail's downloads twice. | In the other world, it is the tail's own queue. Only sending less tells them apart. |
