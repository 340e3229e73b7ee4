"""The live map: a page on which an operator watches a mesh, and a server that only reads the relays."""
