//! Skips files by the statistics in their table's log, unless a sample of the footers contradicts those.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use plimsoll_protocol::expr::Scalar;
use plimsoll_scan::prune::{Domain, ValueSet, compare_scalars};

use crate::MetadataStorage;
use crate::selector::Selector;
use crate::snapshot::TableSnapshot;

/// The most files that are all checked. The sample does not depend on the filter's values, so its footers stay cached.
const CHECKED_FILE_LIMIT: usize = 64;
/// The query may need none of the sampled files, so they must neither fail it nor delay it much.
const FOOTER_TIMEOUT: Duration = Duration::from_secs(5);
/// A footer's bound of this length may be truncated, and so lie beyond every value.
const MIN_TRUNCATED_BYTES: usize = 16;

/// Returns whether a footer's `bound` can be `value` after a truncation, which increments a maximum's last character.
fn may_be_truncated_maximum(bound: &str, value: &str) -> bool {
    let mut prefix = bound.chars();
    let (Some(last), Some(rest)) = (prefix.next_back(), value.strip_prefix(prefix.as_str())) else {
        return false;
    };
    // Writers differ in how they increment a character of several bytes.
    let mut rest = rest.chars();
    rest.next().is_some_and(|original| !last.is_ascii() || u32::from(original) + 1 == u32::from(last))
        && rest.next().is_some()
}

/// Returns whether a footer's `stored` domain has a value that the `logged` one excludes.
pub fn is_contradicted(logged: &Domain, stored: &Domain, has_null: bool) -> bool {
    let is_less = |left, right| compare_scalars(left, right).is_some_and(|order| order.is_lt());
    has_null && !logged.may_be_null
        || match (&logged.values, &stored.values) {
            (ValueSet::Empty, ValueSet::Between(..)) => true,
            (
                ValueSet::Between(Scalar::Text(logged_min), Scalar::Text(logged_max)),
                ValueSet::Between(Scalar::Text(min), Scalar::Text(max)),
            ) => {
                min < logged_min
                    && !(min.len() >= MIN_TRUNCATED_BYTES && logged_min.starts_with(min.as_str()))
                    || logged_max < max
                        && !(max.len() >= MIN_TRUNCATED_BYTES && may_be_truncated_maximum(max, logged_max))
            }
            (
                ValueSet::Between(logged_min, logged_max),
                ValueSet::Between(min @ Scalar::Integer(_), max @ Scalar::Integer(_)),
            ) => is_less(min, logged_min) || is_less(logged_max, max),
            _ => false,
        }
}

/// Returns `snapshot` without the files whose logged statistics allow no row that `selector` needs.
///
/// A file whose footer fails or times out is left out of the sample and added to `unreadable_urls`, so that the statement
/// does not wait for it again.
pub async fn prune_files(
    storage: &MetadataStorage,
    selector: &Selector,
    snapshot: TableSnapshot,
    unreadable_urls: &Mutex<HashSet<Arc<str>>>,
) -> TableSnapshot {
    let pruned = selector.prune_files(&snapshot);
    if pruned.get_file_count() == snapshot.get_file_count() {
        return pruned;
    }
    let check_file = |(file, statistics): (crate::File, _)| async move {
        let Ok(Ok(footer)) = tokio::time::timeout(FOOTER_TIMEOUT, file.load_footer(storage)).await else {
            unreadable_urls.lock().insert(file.url);
            return false;
        };
        selector.contradicts_statistics(&file, &footer, &statistics)
    };
    let mut sample = snapshot.sample_statistics(CHECKED_FILE_LIMIT);
    sample.retain(|(file, _)| !unreadable_urls.lock().contains(&file.url));
    let mut checks = stream::iter(sample).map(check_file).buffer_unordered(CHECKED_FILE_LIMIT);
    while let Some(has_contradiction) = checks.next().await {
        if has_contradiction {
            return snapshot;
        }
    }
    pruned
}
