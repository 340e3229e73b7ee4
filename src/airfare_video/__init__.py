"""Real video: an origin that serves any player at the rate that the mesh grants it. docs/video.md describes it.

Each package imports only from those below it:

    origin      the web server: who is asking, what for, and delivery at the viewer's pace
    viewers     a viewer's stream on the mesh, from its first request until it leaves
    sources     where the bytes come from: a folder, another server, or a village's one copy of a channel
    packager    ffmpeg: encoding, measuring and packing renditions
    manifests   DASH and HLS, read into one model and written back, with no I/O
"""
