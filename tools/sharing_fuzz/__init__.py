"""A differential test of queries that share a pass."""
