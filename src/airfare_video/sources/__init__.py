"""Where an origin gets its bytes."""
