"""Makes titles and channels with ffmpeg."""
