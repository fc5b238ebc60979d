//! The names at the top level of a store.

pub(crate) const FORMAT_KEY: &str = "format";
pub(crate) const PROBE_KEY: &str = "probe";
pub(crate) const CHECKPOINT_KEY: &str = "checkpoint";
pub(crate) const HEAD_KEY: &str = "catalog_head";
pub(crate) const BUCKET_MAP_KEY: &str = "bucket_map";
pub(crate) const ACTIVITY_PREFIX: &str = "activity";
pub(crate) const CANCELLATION_PREFIX: &str = "cancellations";
pub(crate) const CATALOG_PREFIX: &str = "catalog";
pub(crate) const COMMIT_QUEUE_PREFIX: &str = "commit_queue";
pub(crate) const EXPORT_INTENT_PREFIX: &str = "export_intents";
pub(crate) const HISTORY_PREFIX: &str = "history";
pub(crate) const MANIFEST_PREFIX: &str = "manifests";
pub(crate) const RESERVE_PREFIX: &str = "reserve";
pub(crate) const RESULT_PREFIX: &str = "results";
pub(crate) const TABLE_PREFIX: &str = "tables";
/// The only prefix that users write.
pub const EXPORT_PREFIX: &str = "exports";

/// The prefixes that hold small objects, as opposed to parts.
pub(crate) const DOCUMENT_PREFIXES: [&str; 8] = [
    ACTIVITY_PREFIX,
    CANCELLATION_PREFIX,
    CATALOG_PREFIX,
    COMMIT_QUEUE_PREFIX,
    EXPORT_INTENT_PREFIX,
    HISTORY_PREFIX,
    MANIFEST_PREFIX,
    RESERVE_PREFIX,
];

/// Returns the names that only the store itself may read or write.
pub(crate) fn list_reserved_names() -> impl Iterator<Item = &'static str> {
    [FORMAT_KEY, PROBE_KEY, CHECKPOINT_KEY, HEAD_KEY, BUCKET_MAP_KEY, RESULT_PREFIX, TABLE_PREFIX]
        .into_iter()
        .chain(DOCUMENT_PREFIXES)
}
