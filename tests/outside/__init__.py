"""A check of airfare's promises from outside. It imports nothing of airfare, and knows only what the documents say."""
