"""Starts and measures real Plimsoll processes, for the end-to-end tests and the benchmarks."""
