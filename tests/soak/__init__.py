"""`make soak`: a long seeded run on real routers, which compares each household with the same run unshaped."""
