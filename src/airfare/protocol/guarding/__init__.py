"""The streams that cross a relay: their cuts, offers, holds and prices."""
