# The origin on real paths, and in front of real servers

**The problem.** `make players` held the video to a path's capacity but never delayed it, and it played only titles that we had packed. With a real round trip
a village's viewers got a quarter of real time. Other packagers' titles stayed at the lowest rendition or broke. One address could take nearly a whole path, and a crafted URL could read any file of the server behind the origin.

Most figures here are from one run each, on virtual machines of 8 cores. TCP was BBR.

## A trial with real round trips

The old trial passed the video through a TCP proxy. Adding a delay there would have hidden handshakes, slow start and losses, and the kernel would have told the origin that every viewer was near.
The trial now reads each packet from a TUN device and writes it back later with its addresses swapped, so both ends use the kernel's own TCP. It runs at 0, 0.2 and 0.6 s, with the default ladder.

Its rule for excuses had been loosened: a player that died early from nginx was excused everything. Now a failed phase is played again from nginx with that trouble alone, and is excused only if it fails there too.

## Using the grant

On a 6 Mbps path with a round trip of 0.6 s, these are the Mbps that arrived before the outage, and the seconds frozen in the fade.

| design | hls.js | dash.js | Shaka | VLC | ffplay |
| --- | --- | --- | --- | --- | --- |
| nginx, for comparison | 1.9, 0.5 s | 1.6, 1.4 s | 0.4, 0 s | 2.4, 29 s | one rendition: 0.7, 0 s |
| the origin before | 1.8, 0 s | 1.4, 10 s | 0.4, 0 s | 0.7, 6.1 s | 0.8, 3.5 s |
| bid for one round trip on each segment | 1.7, 0 s | 1.4, 4.2 s | 0.4, 0 s | 1.5, 7.5 s | 1.8, 2.4 s |
| idle time earns the whole round trip; two round trips for VLC and ffplay | 1.9, 0 s | 1.8, 9.3 s | 0.4, 0 s | 1.1, 1.4 s | 1.0, 0.9 s |
| the origin also chooses for Chromium | 2.3, 0 s | 2.4, 0 s | 2.2, 0 s | | |
| **the same, with half a round trip more to spare** | 2.4, 0 s | 2.1, 0 s | 1.9, 0 s | 1.1, 1.4 s | 1.0, 0.9 s |

We guessed that more headroom would cure dash.js. It cannot: dash.js takes whatever rendition its throughput allows and leaves no time for the round trip, so a faster feed only makes it choose higher.
Shaka errs the other way, counts the round trip as slowness, and never leaves the lowest rendition. Neither can be steered by pace alone on a long path. So beyond 0.15 s the origin gives players in Chromium one track
and picks each segment itself, as it already did for VLC. Without the extra margin, live Shaka and dash.js froze for up to 13 s while starting. The price is that such a viewer has no menu of qualities.
We did not extend this to Safari or televisions, since we could not try their decoders on a change of picture size within a track.

On a short path players still choose. hls.js steps up only to 70% of its throughput, so a browser on HLS bids 1.55 times each rendition instead of 1.25. We considered understating the bitrates in the manifest instead,
but hls.js would then keep a rendition that its grant no longer carries.

A player that uses under half its grant for 20 s is capped at three times its use. With Shaka stuck at 0.4 Mbps, that lowered its mean grant over the first 110 s from 3.0 to 2.3 Mbps.

All of this matters most where relays only observe. A relay that shapes packets can lend idle air, and pacing at the origin would hide that speed from the player. So behind such a relay the origin does not pace or advise at all.
On the `valley` evening of `make packets`, two viewers watch from origins. They had been 4 to 11 points of VMAF behind the same viewers under a shaper. These are means of three runs:

| sharing | at the church | at the school |
| --- | --- | --- |
| a plain server, fixed shaper | 91.4 | 81.5 |
| a plain server, shaper steered by pings | 94.3 | 83.7 |
| **our origin, under airfare** | 95.2 | 80.3 |

## Four things that players taught us

- **A player with an empty buffer needs longer at the lowest rendition.** In one run at 0.6 s, live Shaka stuttered for good after the outage, because its retries had used up the three low segments that were meant to refill its buffer.
  Retries no longer count, and there are six.
- **A browser hides a response's headers until the first byte of its body.** The origin sent headers and held the body, so hls.js saw no answer, timed out three times in 30 s, and gave up.
  The origin now sends one byte with the headers, and hls.js came through the outage at 0.6 s in every later run.
- **ffmpeg spends six round trips on each live segment.** It reloads the playlist, the initialization segment and the media in turn, for both tracks. At 0.6 s, mpv and ffplay never played for 5 s on end, from nginx too.
  On a long path the origin now lists one segment for each track, and that file never ends. Both players then froze for no time at all in the fade.
  The first version showed its first frame after 67 s: ffmpeg uses nothing until it has read 32 kB, and a silent sound track takes a minute to supply that. Padding each segment to 32 kB cured it, but raised the base layer to 650 kbps,
  so that 8 viewers played on a path with room for 11. Padding to 64 kbps and starting 12 s behind the channel needs no higher base layer.
- **GStreamer loses its place when a live DASH timeline begins to slide**, from any server. The origin redirects it to the server-chosen HLS playlist.

## A village with its own manifests

[The first design](one-copy-of-a-channel.md) kept manifests in town and redirected each segment, so that any player would fall back. Each segment then cost several round trips over the long path.

| twenty viewers, 0.6 s | Mbps | share of real time | longest frozen |
| --- | --- | --- | --- |
| manifests in town, segments on demand | 0.35 | 0.25 | 39 s |
| own manifests, fetching ahead, one segment at a time | 3.98 | 1.00 | 0 s |
| several at a time, in three runs | 4.56 to 4.64 | 0.89 to 1.00 | 0 to 4.4 s |
| **the same, listing each segment 6 s later, and with no bursts** | 4.63 to 4.66, in two runs | 1.00 | 0 s |

Sending one segment at a time looked right, since the oldest is the most urgent. But TCP on a long path pauses a connection for a second or more now and then, and the path then stood idle.

Falling back now rests on what each format offers: a backup variant in HLS, and a `Location` in DASH. hls.js and dash.js use them. ffmpeg does not, but it never recovered from a village's death under the first design either.

## One stream for each household

With a stream for each screen, one address took seven of a path's eight. Lower weights for further screens would not have helped, because base layers are granted whatever the weight. Lower priorities would not either, because no start may evict anyone.
So an address has one stream, whose quality curve is that of one screen, continued upwards. A relay that shapes could not tell two screens' packets apart in any case. The cost is that households behind one NAT address share a stream.

A second screen needs a longer ladder, and so a new stream. At first the old one ran on for 5 s, as a village's does. That briefly made two streams of one, and a bystander fell to 94% of its rate, so it now ends at once.

| a bystander, beside | its Mbps | the origin's peak MB |
| --- | --- | --- |
| one honest viewer | 3.79 | 68 |
| one address with 16 screens | 3.79 | 84 |
| one address that starts and leaves in a loop | 3.79 | 84 |
| one address that asks for a long playlist on 100 connections | 3.79 | 146 |
| twenty more viewers, of a long playlist | 3.79 | 196 |

## Other packagers' titles

Most encoders put the decoder's parameters only in the initialization segment, so a segment of another rendition cannot be decoded after it. Sending that rendition's initialization segment first would suit browsers, but ffmpeg
skips a second one. The origin therefore inserts the parameters before each segment's first frame, and corrects the sizes and offsets around them. The tests compare every decoded frame with the original, in 24 layouts.

Jellyfin's source shows that it keys a transcoding by the play session and not by the bitrate, so changing only `VideoBitrate` would return the same segments. That is why `--other-bitrates` takes a whole query. We could not install Jellyfin or PeerTube, and tested against stand-ins.

## Hostile requests

- The origin checked a file's suffix on the path that it had received, and the HTTP client then dropped everything after `#`. It now builds the URL first and checks that, and refuses any character that some server reads as the end of a path. A test sends 10,000 random paths.
- A pattern that backtracked took 22 s over a playlist of spaces. Playlists are now edited line by line.
- Every request for a long playlist made several copies of it. Requests now share one copy and one result, and an address may have two in preparation.
- A manifest that dripped never timed out, and later viewers joined the same download. A download now has 30 s in all, and is joined only in its first 2 s.
