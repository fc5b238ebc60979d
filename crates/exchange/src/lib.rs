//! Credit-based exchange between workers.
