# Three kinds of HLS title played from their server, and not through the origin

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of the clients, with ffmpeg and real relays.

| the title | cause | fix | test |
| --- | --- | --- | --- |
| A key's query has a character such as a vertical bar. | Players escape it, and the origin compared the two spellings. | It compares them escaped. | `test_a_key_is_served_although_the_player_escapes_a_character_of_its_query` |
| A key is on the same server, outside the origin's folder. | Its URL was left relative, so the player asked the origin for it. | **Making the URL absolute failed, and was undone.** Behind a proxy that serves the key itself, it sent players to the server's inner address. | `test_a_key_outside_the_origins_folder_can_be_fetched`, an expected failure |
| The server redirects its segments. | The origin follows no redirect for a segment that it has chosen, and answers 502. | **None has been tried.** | `test_a_title_plays_although_its_server_redirects_its_segments`, an expected failure |
