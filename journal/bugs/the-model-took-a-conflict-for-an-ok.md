# The ledger's model took a revision's 409 for an `ok`

**Found by** `python -m verify`, in seed 5007 of `Revising`.

**How it showed.** "A revision's answer says the opposite of its effect."

**The cause.** After several bad disks, two live streams had had one name. A revision with no receipt rightly got 409, and changed nothing. That answer to a revision was new, and the judge counted every answer but two as an `ok`.

**The fix.** The judge counts it as a refusal, so the revision must not be in force, then or later. It also fails any story in which a revision gets that answer within the bounds for names. The product is unchanged.

**The test.** That seed, in `make verify`.
