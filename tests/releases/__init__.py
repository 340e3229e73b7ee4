"""How this version gets on with the one before it and the one after it."""
