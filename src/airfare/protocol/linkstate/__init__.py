"""Which links are busy nearby, which of them conflict, and who is on them."""
