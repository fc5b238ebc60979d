"""TPC-H and TPC-DS. Data and query text come from the generators at run time."""
