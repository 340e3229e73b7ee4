"""Real video: an origin that serves HLS and DASH at the rates that the mesh grants. docs/video.md describes it.

Each package imports only from those below it:

    origin      the web server: who is asking, what for, and delivery at the viewer's pace
    viewers     each household's stream on the mesh, and the screens that share it
    sources     where the bytes come from: a folder, another server, or a village's one copy of a channel
    packager    ffmpeg: encoding, measuring and packing renditions
    manifests   DASH and HLS, read into one model and written back, with no I/O
"""
