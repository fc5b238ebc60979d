//! The names at the top level of a store.

pub(crate) const FORMAT_KEY: &str = "format";
pub(crate) const PROBE_KEY: &str = "probe";
pub(crate) const CHECKPOINT_KEY: &str = "checkpoint";
pub(crate) const HEAD_KEY: &str = "catalog_head";
pub(crate) const LINEAGE_KEY: &str = "lineage";
/// Only releases up to 0.6.0 write it.
const BUCKET_MAP_KEY: &str = "bucket_map";
pub(crate) const ACTIVITY_PREFIX: &str = "activity";
pub(crate) const AUDIT_PREFIX: &str = "audit";
pub(crate) const BUCKET_MAP_PREFIX: &str = "bucket_maps";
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
pub(crate) const DOCUMENT_PREFIXES: [&str; 9] = [
    ACTIVITY_PREFIX,
    BUCKET_MAP_PREFIX,
    CANCELLATION_PREFIX,
    CATALOG_PREFIX,
    COMMIT_QUEUE_PREFIX,
    EXPORT_INTENT_PREFIX,
    HISTORY_PREFIX,
    MANIFEST_PREFIX,
    RESERVE_PREFIX,
];

const TOP_LEVEL_KEYS: [&str; 6] =
    [FORMAT_KEY, PROBE_KEY, CHECKPOINT_KEY, HEAD_KEY, LINEAGE_KEY, BUCKET_MAP_KEY];

/// Returns the names that only the store itself may read or write.
pub(crate) fn list_reserved_names() -> impl Iterator<Item = &'static str> {
    TOP_LEVEL_KEYS.into_iter().chain([AUDIT_PREFIX, RESULT_PREFIX, TABLE_PREFIX]).chain(DOCUMENT_PREFIXES)
}

/// Returns whether the store can have written `key`. Any other file belongs to another program, and is never deleted.
pub(crate) fn is_store_key(key: &str) -> bool {
    let Some((prefix, name)) = key.split_once('/') else { return TOP_LEVEL_KEYS.contains(&key) };
    // `name` must consist of numbers with these digit counts, each followed by the next of `separators`.
    let has_numbers = |name: &str, digit_counts: &[usize], separators: &str| {
        let is_separator = |character: char| !matches!(character, '0'..='9' | 'a'..='f');
        name.split(is_separator).map(str::len).eq(digit_counts.iter().copied())
            && name.matches(is_separator).collect::<String>() == separators
    };
    match prefix {
        ACTIVITY_PREFIX => has_numbers(name, &[16], ""),
        AUDIT_PREFIX => crate::audit::parse_times(name).is_some(),
        BUCKET_MAP_PREFIX => has_numbers(name, &[20], ""),
        CANCELLATION_PREFIX | EXPORT_INTENT_PREFIX | MANIFEST_PREFIX => has_numbers(name, &[32], ""),
        CATALOG_PREFIX => has_numbers(name.split(".discarded-").next().unwrap_or(name), &[20], ""),
        COMMIT_QUEUE_PREFIX => has_numbers(name, &[20, 16], "-"),
        HISTORY_PREFIX => has_numbers(name, &[20, 8], "-") || has_numbers(name, &[11, 9, 8], "/-"),
        RESERVE_PREFIX => has_numbers(name, &[1], ""),
        RESULT_PREFIX | TABLE_PREFIX => {
            name.split_once('.').is_some_and(|(id, _)| has_numbers(id, &[32], ""))
        }
        _ => false,
    }
}
