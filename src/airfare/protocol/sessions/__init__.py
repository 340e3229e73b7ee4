"""The streams that start at a relay: their requests, their grants, and the copies that outlive a disk."""
