"""Deals, which choose whole layers in steady state.

The streams that compete for airtime exchange claims, and each of their homes computes the same allocation from them.
"""
