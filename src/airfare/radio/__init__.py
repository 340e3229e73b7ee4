"""What a relay measures and sends through."""
