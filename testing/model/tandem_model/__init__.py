"""Randomized models of partition splits. See journal/decisions/partition-splits.md."""
