"""Whole layers in steady state: the streams that compete for air swap claims, and their homes all work
out the same deal.
"""
