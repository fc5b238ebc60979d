//! The PostgreSQL protocol, Flight SQL and HTTP.
