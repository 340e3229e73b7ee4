"""Other ways to share the air, in a simple model, to measure ours against. No relay runs any of this."""
