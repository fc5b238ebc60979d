//! Parquet tables, splits and bounded batches.
