# GStreamer in a blackout, and the last freezes

**The problem.** `make players` failed on two things. GStreamer gave up in the 35 s blackout, from nginx too but not always, so whether it was excused was a lottery. And dash.js froze for up to 2.8 s
while it started in a village at a round trip of 0.6 s. On a short path, players also got fewer Mbps than from nginx. No limit of the trial was changed.

Most figures are from shortened trials with one kind of trouble, and with many copies of a player whose starts are spread over a segment's length. That spread found two failures which a single run meets only now and then.

## Why GStreamer gave up

We read the source of 1.22.0 beside its debug log. `gst-play-1.0` uses `playbin`, and so the older `adaptivedemux`.

1. After 15 s of silence, `souphttpsrc` asks for the rest of the segment with a `Range` header. After 15 s more it gives up.
2. `adaptivedemux` then fetches the same segment from its first byte. It has already passed the first part on, and does not tell the MP4 parser.
3. The parser takes the new copy for the rest of the old one, reads picture data as the header of a box, and ends the playback: "atom has bogus size".

**The rare survival.** libsoup makes one attempt at a time to connect to a host. If the sound's request times out just before the picture's, the picture's `Range` request waits in line, with no timer running,
and is still alive when the path is mended. The packets show one connection attempt at a time, and in a survivor the `Range` request leaves only after the blackout. It depends on the order of two requests, and not on the server.

| design | came through a blackout in the middle of a segment |
| --- | --- |
| the origin before | 2 of 8, both on demand at 0.6 s |
| mark every segment as a discontinuity, and answer the second fetch with 503 | on demand 4 of 4, live 0 of 4 |
| **mark only the picture's segments, answer the second fetch with no bytes, and refuse a reload of the multivariant playlist** | 24 of 24; and 8 of 8 in a blackout of 50 s |

A discontinuity resets the parser, but GStreamer looks at the mark only when it takes up a segment afresh, which its immediate retry does not do. So the retry must end with no media. Each change in the last row has its own reason:

- **An error status can deadlock it.** The log ends where libsoup's thread reports the 503, while a playlist is being fetched. We read that as that thread waiting for the lock which the playlist's fetch holds. An empty answer makes GStreamer skip the rest of the segment, which costs up to 2 s of picture after an outage of 15 s or more.
- **A live GStreamer stopped after three more segments.** When a playlist fails, it reloads the multivariant playlist, and from then on updates new playlist objects while its tracks read the old ones. If that reload fails, it keeps the old ones.
- **A discontinuity in the sound is a click.** In a decoded sine wave of amplitude about 4,000, the largest step away from the wave was 5 without the marks, and 3,860 with them. So a cut in the middle of a segment of sound still ends the playback, and so does any cut in a title whose sound and picture share their segments.

DASH has no such mark, so GStreamer is now sent to HLS from every DASH title that the origin chooses for.

`playbin3` has the same defect, and is not helped: 3 of 8 came through, before and after. With every segment of both tracks marked, 7 of 8 did, but that would bring the clicks. We did not try marks on one track alone, since it matches its tracks by their discontinuities.

Two designs were not built. Sending only the missing bytes needs the exact count that arrived, which lost acknowledgements or a proxy hide. MPEG-TS recovers by itself, but the origin would have to repack every segment.

## dash.js in a village

We had blamed the rising grant. The requests showed otherwise: dash.js began ten segments behind the channel, and the village had fetched only the newest two. It fetched each older one when it was asked for, which took one or two round trips for 2 s of video.

| the village, at 0.6 s | dash.js frozen | the twenty's Mbps |
| --- | --- | --- |
| before | 1.7 to 2.8 s, in three runs | 4.61 to 4.72 |
| reads two segments ahead of each viewer | 0 s, in three runs | 4.22 to 4.54 |
| **the same, with the better copies on connections of their own** | 0 s in every run | 4.65 to 4.75 |

Reading ahead opened more connections, and the HTTP client takes idle ones in turn. Large segments therefore kept landing on connections that had carried only playlists, and went through slow start.

Two mechanisms proved needless and were removed. A village no longer serves a segment while it is arriving, since its viewers no longer choose by throughput. And its old stream no longer overlaps the new one, which had only kept the new one from its top layer for 5 s longer.

## Using the grant on a short path

The path has room for 5.7 Mbps. The layer above 3.95 Mbps needs 5.95, so a third of the room stays idle. These are the Mbps that arrived before the outage, on demand:

| design | hls.js | dash.js | Shaka | VLC | mpv | GStreamer | ffplay |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 3.6 | 2.6 | 2.0 | 2.9 | 3.0 | 2.3 | 2.1 |
| a second layer for each rendition, with a headroom of 1.17 in place of 1.25 | 4.0 | 3.9 | 2.3 | 3.9 | 3.9 | 2.8 | 2.8 |
| **one layer, with a headroom of 1.17 for VLC and mpv alone** | 3.7 | 2.8 | 2.0 | 4.0 | 3.9 | 2.3 | 2.2 |

The second row is commit `e80b766`. It looked best, passed every case once, and lost for two reasons.

- With twice the layers, two neighbours took 11 to 13 s to share a link evenly, instead of 4 to 5 s. Valuing the added layers on the line between their neighbours, or at 90% of the gain, still took 8 to 9 s, and both viewers dipped to 2 Mbps or less on the way.
- GStreamer holds under 5 s of video, and a segment of 4.7 Mbps takes as long as that in the fade. With a headroom of 1.17 and the pause that is described below, it froze for 4 to 5.8 s in 6 of 12 fades.

Browsers keep their headroom. dash.js would gain from less, but Shaka takes a rendition only at 85% of its throughput, so it would always play one below its grant. The origin cannot tell the two apart.

## Three more freezes

**ffplay at 0.2 s froze for 2.2 s in one fade of eight.** For the second in which the news of a fade travels, the origin sends too fast, and the surplus stands in a queue. ffplay waits for two answers before it reads each segment, and both stood behind that queue.
The pacer now pauses for up to 1 s after a cut. Before, ffplay froze in 8 of 12 fades, and after, in none. At 0.6 s the freeze begins before the cut arrives, and stays at up to 1.6 s. Taking away the pacer's credit for idle time did not change that.

**Live browsers at 0.6 s froze for 5 to 10 s if the fade came within some 25 s of their start.** Three low segments leave about a second of buffer on such a path, and TCP now and then takes 4 or 5 s over one segment.
Beyond 0.4 s a player now begins with six, as it does after an outage. Before, 6 of 9 froze for over 2 s, and after, 0 of 12; an earlier try of the same change gave 1 of 6.

**That change made the next whole run fail.** VLC froze for 2.6 s in the fade, on live DASH at 0.6 s. With six low segments it seemed to use under half its grant, so the origin capped it, and lifted the cap again just before the fade. VLC stumbles for 1.3 s at each change of rendition.
A viewer's use is now judged only from 20 s after the origin has stopped holding it below its grant.

## BBR's collapse in a fade

There were four runs of `make players`, each on different code.

| code | passed | excused | failed |
| --- | --- | --- | --- |
| with two layers for each rendition | 60 | 6 | none; the last row of the neighbours' trial was not run to its end |
| `4b829e1` | 59 | 6 | VLC in the fade, as told above |
| `3002453` | 60 | 5 | live hls.js at 0.6 s, which froze for 11.5 s in the fade |
| `ba76896`, with the limit that is described below | 60 | 6 | none |

In the third, one segment of 300 kB took 17 s, while playlists on other connections came on time. In 24 more fades of that case, one froze, for 6.9 s, and that time we had recorded the kernel's TCP state.
As the fade began, the picture's connection retransmitted 37 packets, and BBR's estimate of the bandwidth fell from 3.6 Mbps to 49 kbps. BBR left its start-up phase with 369 kbps, and took 13 s to climb back to 2 Mbps. The other connections kept their estimates.

nginx is not spared: in the same run, the same player froze for 14.9 s from it with no fade at all, though we have no TCP state from that.

**The cause.** On a long path the pacer earns 0.6 s of credit while it waits for a request, and hands it to the kernel at once. A paced connection never fills the path, so BBR stays in its start-up phase, and sends that credit at nearly three times its estimate.
The path's queue holds the burst at 6 Mbps. In the fade it does not, and the end of the segment is lost. As we read BBR, it ignores low samples while the sender is the limit, so its estimate grows old, and the first sample that counts replaces it. During the recovery of a lost tail, that sample is a trickle.

So one can prevent the loss, or the collapse that follows it. We built both, and played live hls.js at 0.6 s, 24 copies at a time, with the fades spread over a segment's length. The last column has a queue of 0.2 s in place of the trial's 0.5 s.

| design | fades that froze it for over 2 s | connections that retransmitted 10 packets or more | fades that froze it, with a short queue |
| --- | --- | --- | --- |
| before | 4 of 72, for 6.5 to 11.2 s; a fifth froze for 2.0 s | 43 | 7 of 24 |
| restart BBR for each segment, so that its estimate is fresh | 8 of 72, for up to 6.0 s | 40 | |
| **limit the socket to 1.3 times the grant, with `SO_MAX_PACING_RATE`** | 0 of 72 | 1 | 0 of 48 |
| both | 0 of 144 | 0 | 0 of 72 |

The machines were shared, and two batches ran while theirs was starved of processor time: the one with seven of the restart's eight freezes, and the one from before with a short queue. Both figures may therefore be too high.
Live dash.js and Shaka had the same trouble, in 2 of 24 fades before, and in none of 24 with both changes.

The limit alone did as well as both, and cost no rate that we could measure in these batches, so the restart is only [a patch](experiments/restart-bbr.patch). We tried no gain but 1.3.
Closing a slow connection was not built, since it would not help the segment which is under way.

## What is not mended

- Losses that the origin does not cause can still make BBR's estimate collapse. The trial has none. If real paths show it, try the patch first.
- Behind a proxy the limit holds on the connection to the proxy, and the origin earns no credit for a long path there. That was not measured.
- ffplay at 0.6 s still freezes before the cut arrives: for up to 1.5 s in 24 fades before, and up to 1.8 s in 24 with both changes. Its connections lose next to nothing.
- The package has 3,925 lines, and the aim was under 3,800. We found only a few helpers to fold. Each larger part that we weighed is a feature that was asked for, or mends a freeze that this journal records.
