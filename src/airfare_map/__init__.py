"""The map of a running mesh: a crawler that reads the relays' APIs, and a web page that shows what it has found."""
