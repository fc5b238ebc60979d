//! A distributed SQL engine with a hard memory cap per worker.
