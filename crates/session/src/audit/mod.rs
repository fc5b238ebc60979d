//! The audit log: logins, statements and changes of rights, on all coordinators of a store.
//!
//! A record is queued in memory and saved within a second, so no query waits for it. A change of rights is also saved
//! before it runs, with an unknown outcome, so none takes effect without a record.

mod record;
mod recording;
mod table;
mod time_filter;
mod writer;

pub use self::record::Client;
pub use self::recording::SessionAudit;
pub use self::table::AUDIT_TABLE;
pub use self::time_filter::find_time_bounds;
pub use self::writer::{AuditWriter, run_audit_expiry, run_audit_writes};
