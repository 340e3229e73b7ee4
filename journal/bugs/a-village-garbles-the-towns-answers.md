# A village turned the town's answers into wrong ones

**Found by** a tester of the clients and connectors.

**How it showed.** A full path gave villagers 502, where the town's own viewers got 503. An operator's stop sent them back and forth between village and town. A broken path gave them 504 after 25 s, where others were held.

**Cause.** The village read the town as it would any server: 503 was a fault, 410 was a missing file, and silence had a limit.

**Fix.** A 410 or 503 that has `Airfare-State` is passed on, with its `Retry-After`. A request that the town leaves unanswered is tried again for ten minutes.

**Cost.** A town that is hung or off now holds villagers too, since the village cannot tell that from a broken path. One that refuses connections still gives 502.

**Tests.** `test_a_villager_is_told_that_the_villages_stream_was_stopped_or_refused` and `test_a_villager_is_held_while_the_path_to_the_village_is_broken`, in `tests/video/test_villagers.py`.
