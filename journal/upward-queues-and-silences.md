# Uploads, silences and longer routes on a plain link

A relay learns a plain link's capacity from the round trips of pings. Three other things lengthen a round trip, and each cut the link's downloads.

| cause | before | after | what changed |
| --- | --- | --- | --- |
| one upload in a sector of 20 Mbps | 0.5 to 0.9 Mbps received, for all 40 s | 9.3 to 11.9 Mbps, with the limit untouched | ICMP timestamps |
| a second of silence in every twelve, no stated rate | 11.1 Mbps | 16.2 Mbps | pings sent during a silence are ignored |
| the same, with 19 Mbps stated | 14.3 Mbps | 16.4 Mbps | the same |
| a longer route, in the fluid model | cuts to a fifth, for about 4 s | one cut by a quarter to a half, for about 1 s | a flat delay ends the trial |

Each figure is one run, in network namespaces, with Cubic. With no shaper the upload's sector gets 12 to 19 Mbps: its acknowledgements wait in the upload's queue, and only [shaping the upload](households-pay-prices.md) cures that.

## Timestamps

A timestamp request goes just before each ping to a busy destination. The part of its delay that lies on the way back is taken off the ping's wait.
I subtract it, and do not use the way there alone, because a destination that is first pinged through a standing queue has no baseline for either way, and the ping's own presumption must still start a trial.

The far clock's offset is not tracked as a minimum with a drift. Neither way's delay can exceed the round trip's, so the offset is clamped into that range at each answer. That one rule covers drift, steps and midnight.

A ping socket sends only echoes, so the relay now has `CAP_NET_RAW`. Without it, or over IPv6, it works as before.
My first version sent the request from the loop that chooses whom to ping. That skipped the check that a ping stays in the mesh, and an existing test caught one packet on its way to the internet.

**No rule for round trips alone worked.** I hoped that the carried rate would show the direction: it stays at the capacity while our own queue drains. But the rate between two pings is what was sent, divided by one plus the delay's slope, whichever queue makes that slope. So it says nothing new. That case stays a known issue.

## Silences

My first test of silences passed on the old code. A silence did harm only when it began while a small queue stood, which a link with no stated rate has at each rise. The rate was then measured across the silence, and the trial was believed because the queue drained. A silence that drops its packets did no harm in either version.

After one long gap, a link that was silent passes pings as closely as before, and a slow one does not. The rate leaves out the last ping until the next has shown which it was. That also mended the expected failure of a relay that averaged over its own pause.

## A call that was taken for a download

A video call never pauses, so the gate gave it a download's share, and a call of half an equal share lost 16 to 45%. Each packet of UDP that does not come from port 443 now counts as a pause, and the same call lost nothing. A steady TCP flow under an equal share can still be slowed, and a call still waits behind its own household's download.
My first rule tested both ports with `!=`, and matched QUIC too. I believe that nft 1.0.6 merges two adjacent tests into one comparison, but did not confirm it.
