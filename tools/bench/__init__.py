"""The `solo`, `peak` and `workday` benchmarks, beside uncapped DuckDB. Run `scripts/bench --help`."""
