"""Random histories of queries, table changes and faults, which check that the partition cache is exact."""
