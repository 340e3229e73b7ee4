# A household's limits could be passed

**Found by** the survey of `60a44b9`.

**How it showed.** Behind a proxy an address had no limit of 128. One IPv6 prefix could fill the table of households, and got a stream for each of its
addresses. Two held playlists blocked a home's first screen.

**Cause.** Only connections were counted, and a household was an address. Segments and manifests waited for the same two turns.

**Fix.** A household is a prefix: an IPv4 address or an IPv6 /64, or what `--households` says. Its stream, requests and connections are all counted by
that. A full table drops an idle household. Segments have their own turns.

**Cost.** A mesh whose homes share a /64 must say so, if its routes do not. The origin cannot know of wider prefixes unless it is told. As at the gate, a home's IPv4 and
IPv6 get a stream each.

**Tests.** `tests/video/test_one_household.py`, and `test_the_first_screen_plays_on_while_the_playlists_of_later_screens_are_held` in
`tests/video/test_streams.py`.

A second reader found that the default [broke homes that share a /64](homes-on-one-ipv6-prefix.md). The option stays, since nothing else tells the origin that a home has a /24 or a /56.
