# Showing the fades behind a tower's relay

A tower's relay drains its sectors' queues, so the gateway's probes show no fade, and its tools showed the stated capacity.

| option | why it was or was not chosen |
| --- | --- |
| Show no capacity beyond a relay, and say whom to ask | It is true, but the history and the prices at the gateway would still know nothing. |
| Ask the tower's API | It needs that relay's token. |
| Carry the figure with the households' prices | Those cover only hops between neighbours, and only busy households. |
| **Name the faded links in beacons and greetings** | They are signed, go every second, and grow only while a link has faded. |

A relay believes only a neighbour whose name is on the way to the link, and passes the news on, so it cannot circle. The gateway uses the figure for its prices, tools and history, and sets no limit from it: two limits in a row would each wait for the other to rise.

Two things were not foreseen. A gateway met a tower's relay only when a stream led there, so it now pings behind one tower each second. And the tower often learns a sector's fade on its own first hop, which has no stated name, so the first stated link takes the least of the hops before it.
The first test passed with no change at all, because the gateway saw the queue before the tower had drained it. It now drops the gateway's probes.
