# Steering real players

This is from when the origin served only DASH. [Serving any player](serving-any-player.md) carries on from it, and gives the pacer a little credit.

**The problem.** An unmodified player must follow the grant, down within its buffer and up within seconds, while the origin
never sends faster than the grant. The first try, dash.js on the map's page, played well until a link faded. After a cut from
6.85 to 0.5 Mbps the picture froze for about 10 s, and the decoder then reset twice.

**The trial.** The real origin, before a stand-in relay with scripted grants, serving the demo's live channel (1 s segments,
renditions 0 to 4) to headless Chromium 156. The grant is at the base for 2 s, the top for 14 s, low for 14 s, then the top
for 16 s. Below, a digit is the rendition being fetched in each second. Runs shared a busy machine; most rows are one run.

| player | low | at the top | after the cut | after the raise | frozen |
| --- | --- | --- | --- | --- | --- |
| dash.js 5.2.1 | 0.5 | `00022222333333` | `31110000000000` | `0000000000000000` | 1.5 s |
| dash.js | 1.85 | `00022222333333` | `33222222222222` | `2222222223333333` | 0 |
| Shaka 5.2.12, default ABR | 0.5 | `00000000333333` | `33000000000000` | `0000111111112222` | 0 |
| Shaka, default ABR | 1.85 | `00000000222222` | `22222222222222` | `2222333333333333` | 0 |
| **Shaka, short memory** | 0.5 | `23444444444444` | `00000000000000` | `1223333444444444` | 0 |
| **Shaka, short memory** | 1.85 | `23444444444444` | `22222222222222` | `2333444444444444` | 0 |

So the page uses Shaka, with settings only. On demand, with 2 s segments, all three also stepped down to their grant.

## A layer needs headroom over its rendition

Paced at just the media's rate (80% of the layer, where we now give 96%), the quick Shaka never reached the rendition that it
was granted: `01333333333333` at the top, and 1 in place of 2 at 1.85 Mbps. Players choose only 85 to 90% of the throughput that they
see. A burst allowance would have hidden that, but bursts are what the grant forbids. So a layer bids 1.25 times its media.
That costs a fifth of the air; but a player with a full buffer does not use it, and one that has been cut refills with it. We
tried no factor between 1 and 1.25.

## `etp` made things worse

CMSD can also carry the estimated throughput, and we knew it exactly, so the first version sent it. It was a wrong guess. With
it, default Shaka started high with an empty buffer, and after a cut believed the old figure: it froze in 3 of 5 runs, for 0.5 to
1 s, and threw in one. Without it, in 0 of 4. dash.js climbed no better with it. The origin sends only `mb`.

## dash.js appends a segment under the wrong header

Its request log showed that when it abandons a download after a cut, the download goes on, and two chains of requests run from then on.
A segment of one rendition can then land after another's initialization segment, and the decoder fails. Repeating H.264's
parameter sets in every key frame makes each segment stand alone. Cut to 0.95 Mbps, dash.js had a decoder reset and a freeze of
0.9 to 1.5 s in 6 of 6 runs before, and in 0 of 6 after. It still falls below its grant, and climbs slowly; that is not mended.

## Idle time is lost for good

On a real mesh, Shaka's buffer stayed near 3 s, although the pace left 20% to spare. Its scheduler sleeps for a second when one
track is ahead of the other, and a pacer gives no credit for that. With `updateIntervalSeconds` at 0.1 the buffer grew from 3.5
to 6.4 s in 14 s.

## The demo's clip

A first clip (12 s, 720p, eight layers) took 60 s to make on 2 cores, and its steps could not be seen in a small player. It is now
6 s, 540p and five layers, from 144 lines up, and takes 13 s. Repeating it on disk for an evening would take 2 MB a second, so
ffmpeg loops it as a live channel, copying the video. That also keeps the origin's live path in daily use.
