"""The sender's side of an origin: one stream on the mesh for each household, which its screens share."""
