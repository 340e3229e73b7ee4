"""Asks radios that run no relay what they carry. It only reads, and it knows nothing of the gate that uses it."""
