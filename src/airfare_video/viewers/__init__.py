"""The sender's side of an origin: a stream on the mesh for each viewer."""
