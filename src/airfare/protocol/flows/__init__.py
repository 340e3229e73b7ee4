"""A stream's path, from hop to hop: how it opens, how stewards' permits reach the home, and how a break is reported."""
