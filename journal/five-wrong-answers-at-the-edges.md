# Five wrong answers at the edges

Each was a known issue of the Linux radio or the origin.

## Source-specific routes

A stream that named no source was looked up with the previous hop's address, so it could be reserved on a path that its packets did not take.
The relay now also asks about one source for each source-specific route to that destination, and refuses the stream if the answers differ, as it does for policy rules.
Refusing whenever such a route exists would be simpler, but Babel's source-specific default routes would then refuse every stream within the mesh too.
The routes are taken from the kernel's news as well as from the table, because the table is read at most every 5 s. An uplink with over 2,048 routes is not read at all, so there only the news counts.

## Overlapping channels

The allocator knows only whether two channel numbers are equal.

| option | verdict |
| --- | --- |
| Round 2.4 GHz channels to 1, 6 or 11. | 3 and 4 overlap, and would still differ. |
| One number for the whole band. | A roof with radios on 1 and 6 would lose half of its airtime. |
| Give a relay's two overlapping radios one number. | Its neighbour's radio would then have links in two groups, and overload itself. |
| Spread the lowest number in beacons, with a hop count. | Chosen. A chain such as 1, 3, 6 becomes one channel, which errs toward sharing. |

Radios on different roofs that cannot decode each other cannot learn of each other's streams. They are like any foreign network, and show only in the learned capacity.

## A live neighbour that was called silent

Wi-Fi does not retry multicasts. Beacons already went by unicast to a neighbour with a second link, and now go so to any that is not faint and has not echoed us for 4 s. No request is needed, because a loss in either direction stops the echoes at both ends.

## Transcoded segments

With `--other-bitrates`, cuts were allowed to differ by 0.09 s. Now they must be equal. Checking at the opening would start a transcoding of every rendition, so a difference is seen only in play.
That viewing gets the lowest rendition at such cuts, and later openings of the title are left to the player. This was not tried on a real Jellyfin.

## A household with two shares

[The proxy on two ports](bugs/two-ports-give-two-streams.md) has its own entry. For a /64, the origin counted host routes: one was the rooftop's, and two meant several homes. No count can tell those cases apart.
Now only the addresses that have narrower routes stand apart. The rest of a /64 that is routed whole goes to one place, and is one household.
