# Redirecting every start

A start with no number may be an attempt that its sender gave up. To spare `curl` one redirect, the API guessed whether a proxy was in the way, sent the first byte of its answer early, polled TCP for the acknowledgement, and saved the names that it had refused.
A disk image from before a refusal defeated all of that (W47), and the early byte kept every such request in a reference cycle.

Caps were already redirected, and the documented examples already had `-L`. So every start is now redirected too, which deleted about 190 lines.

| | before | after |
| --- | --- | --- |
| a late start after its retry's refusal and a restored image | ran | gets 307, and does not run |
| memory for each stopped stream that had no number | 6.8 kB | 2.6 kB |
| round trips for such a start | 1, and an acknowledgement | 2 |

The library asks for its numbers itself, so it pays nothing. A client that follows no redirect breaks, with an answer and a log line that say why.

The names `.` and `..` cannot be written in a relative URL, so their redirect is a bare query. Other names keep their last segment, which Java would drop before one.
