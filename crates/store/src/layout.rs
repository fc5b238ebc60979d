//! The names at the top level of a store.

pub(crate) const FORMAT_KEY: &str = "format";
pub(crate) const PROBE_KEY: &str = "probe";
pub(crate) const CHECKPOINT_KEY: &str = "checkpoint";
pub(crate) const ACTIVITY_PREFIX: &str = "activity";
pub(crate) const CANCELLATION_PREFIX: &str = "cancellations";
pub(crate) const CATALOG_PREFIX: &str = "catalog";
pub(crate) const HISTORY_PREFIX: &str = "history";
pub(crate) const MANIFEST_PREFIX: &str = "manifests";
pub(crate) const RESULT_PREFIX: &str = "results";
pub(crate) const TABLE_PREFIX: &str = "tables";
/// The only prefix that users write.
pub const EXPORT_PREFIX: &str = "exports";

/// The prefixes that hold documents, as opposed to parts.
pub(crate) const DOCUMENT_PREFIXES: [&str; 5] =
    [ACTIVITY_PREFIX, CANCELLATION_PREFIX, CATALOG_PREFIX, HISTORY_PREFIX, MANIFEST_PREFIX];

/// Returns the names that only the store itself may read or write.
pub(crate) fn list_reserved_names() -> impl Iterator<Item = &'static str> {
    [FORMAT_KEY, PROBE_KEY, CHECKPOINT_KEY, RESULT_PREFIX, TABLE_PREFIX].into_iter().chain(DOCUMENT_PREFIXES)
}
