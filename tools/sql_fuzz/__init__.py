"""Compares Plimsoll with DuckDB on seeded random queries."""
