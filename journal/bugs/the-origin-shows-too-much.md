# The origin showed a private video, and a password

**Found by** the survey of `60a44b9`.

**How it showed.** `/film/../private.mp4` served a video that belongs to no title. An error showed viewers the password in the server's URL.

**Cause.** The path was taken to be in the film's folder by its spelling. The password stayed in the URL that others are joined to.

**Fix.** A path with a name that begins with a dot is refused as it enters. The password goes in a header.

**Cost.** None.

**Tests.** The tests of what a viewer may see in `tests/video/test_streams.py`.
