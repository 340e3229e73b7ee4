"""A check of airfare's promises from outside. It knows only what the documents say.

Its clients and its checks import nothing of airfare. `library` runs the sender's library, as a thing to be checked.
"""
