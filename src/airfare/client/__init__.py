"""The sender's library."""
