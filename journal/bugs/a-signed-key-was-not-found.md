# A key whose URL is signed anew in each playlist got 404

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester, with a server that writes `key.bin?expires=NOW+600`.

**How it showed.** A player that asked for the key a second after the playlist got 404, for the very URL that the origin had handed out.

**The cause.** The origin serves a key only if its playlist names it. It read the playlist again to find out, and the key then had another query.

**The fix.** The origin adds `airfare-key-seal` to each key's URL: an HMAC of its path and query, under a secret that it draws at its start. A key with the right seal is fetched,
with the player's `Authorization`, so the server still decides. Any other is looked up in the playlist as before.

**What was rejected.** To compare only the paths would let anyone turn `get.php?file=1.key` into a request for any small file. To fetch the key that the new playlist names could give the wrong key.

**What is left.** The origin saves nothing, so a restart makes the old seals worthless. A player that read such a playlist before it, and asks for a key after it, gets 404 and must open the title again.
`test_a_signed_key_is_served_after_the_origin_has_restarted` is expected to fail.

**The tests.** `tests/video/test_signed_keys.py`.
