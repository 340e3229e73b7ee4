"""The web server that players talk to."""
