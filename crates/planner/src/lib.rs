//! SQL to distributed stages.
