"""Plants bugs in the safety code, one at a time, and checks that the quick tests and models notice each."""
