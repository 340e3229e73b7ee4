# One copy of a live channel

[A later design](the-origin-on-real-paths.md#a-village-with-its-own-manifests) keeps the two renditions, but lets the village serve manifests and fetch ahead. [Later still](gstreamer-and-the-last-freezes.md#dashjs-in-a-village), it came to fetch each segment whole, and to replace its stream with no overlap.

**The problem.** Of 20 viewers of one channel behind one 6 Mbps path, 9 were refused and 11 got 500 kbps, because the path carried the same segments 11 times.

Only the design below was built. The others were set aside by the arithmetic and reasons given, and were not measured.

## What crosses the path

A plain cache would fetch whatever its viewers ask for. Players that join start low and climb, so it would soon be fetching the whole ladder: 9 Mbps of media in our trial. A single rendition would fit, but a
viewer with a weak last hop could then not be given a base layer. So a village takes **two**: the best that its grant carries, and the lowest. Any request is answered with one of them, which works because each segment
repeats its own parameters. The cost is that a viewer who could take a middle rendition gets the lowest.

The town chooses the better rendition, as it does for mpv, and says in each redirect which segment is meant. So the village reads no playlist, which over a long path would cost a round trip for each segment.
It fetches on demand, and serves a segment while it is still arriving; if it waited for the whole, the first viewer would see half its throughput.

## How viewers get there, and back

| way | when the village dies | cost on the shared path |
| --- | --- | --- |
| redirect the manifest, once | players keep to the dead address until someone reloads | none |
| list both servers in the manifest | only players that implement failover come back | none |
| **redirect each segment** | the next segment comes from the town, in any player | manifests and redirects |

We measured that cost at 0.25 Mbps for 20 viewers (4.36 Mbps on the path, for 4.11 of media). The village's ladder therefore includes 16 kbps a viewer, which its own pace leaves unused.
That sets a limit: some 300 viewers would fill a 6 Mbps path with their manifests alone. A village of that size should be given its manifests locally, and that is not built.

A segment that is under way when the village dies is cut. ffmpeg 5.1 goes on reading in the middle of the next segment and had not recovered 25 s later, in all of the 11 cases that
the town had room for. No server can mend a download that another has cut.

## A weight that changes

A stream's weight is fixed, so the town replaces the village's stream when the audience has changed by half. Stopping the old one first would leave a gap of a whole admission, and might lose the place to another start.
The new one starts first, both run for 5 s with their grants added, and then the old one stops.

## What two browsers showed

The first trials had only ffmpeg as viewers, and passed. With hls.js and dash.js beside them, three faults appeared.

- A player that asked for a middle rendition was given the lowest, since the village's copy was higher than it had asked. hls.js never asks for the top of a ladder that its grant only just carries, so it
  watched at 0.4 Mbps among neighbours at 4.1. Now any request above the lowest gets the better copy, if the viewer's own grant carries it.
- In one run the twenty got only 0.63 of real time, and fell 28 s behind. The browsers were at the live edge, and each segment that they asked for took an equal share of the stream from those that the others were
  waiting for. That is our reading of the frames' timing; that run kept no record of its grants, and the machine was overloaded. A village now fetches two segments at a time, oldest first, so each rendition is also chosen from a fresh grant.
- In that run hls.js did not come back after the village was killed. It was sent to the dead address for up to a second, and we think gave up in that time. The town now waits between probes on an open connection, and sees a crash at once.

With a window of 45 segments, uncompressed playlists also took about 0.7 Mbps for 22 viewers, twice what was set aside. A villager's playlist now lists the last 12.

## Result

All 20 viewers got 4.1 Mbps in real time, with two browsers watching as well, from one stream of 5,602 kbps; the path carried 4.4 Mbps. That stream took 20 s to climb to its top layer.
In an earlier run that shared its cores with 21 other players, the village's streams stalled twice and the worst viewer got 3.76 Mbps.
