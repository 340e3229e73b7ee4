"""What a steward decides for the groups of one zone: admission, preemption, prices, cuts and raises."""
