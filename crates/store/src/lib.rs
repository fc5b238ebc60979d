//! The durable catalog, results and history.
