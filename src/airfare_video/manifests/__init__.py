"""DASH and HLS, read into one model and written back. Nothing here does any I/O."""
