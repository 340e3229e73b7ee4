"""Prints one story, or plays a range of seeds and prints how often each claim was broken beyond its bounds."""

import sys
from collections import Counter

from verify.ledger.stories import Story

first, *end = map(int, sys.argv[1:])
tally: Counter[str] = Counter()
for seed in range(first, end[0] if end else first + 1):
    story = Story(seed, is_told=not end)
    try:
        story.play()
    except AssertionError as wrong:
        print(f"WRONG in {seed}: {wrong}", flush=True)
    tally += story.world.tally
    for line in story.world.log or ():
        print(line)
for claim, count in sorted(tally.items()):
    print(f"{count:10,} {claim}")
