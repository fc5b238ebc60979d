//! Chooses the holdings that supply each column of each bucket.

use std::sync::Arc;

use plimsoll_protocol::cache::piece::{BucketSet, ColumnId};

use crate::catalog::StoredHolding;

/// Some columns of one holding.
#[derive(Clone)]
pub struct Projection {
    pub holding: Arc<StoredHolding>,
    /// The index of each in the holding and in the read.
    pub columns: Arc<[(usize, usize)]>,
}

/// Buckets whose columns all come from the same holdings.
pub struct Cover {
    pub buckets: BucketSet,
    /// At least one. Each column of the read is in exactly one.
    pub projections: Vec<Projection>,
}

/// Returns covers that have each of `buckets` exactly once, or `None` if `holdings` lack a piece.
pub fn choose_covers(
    holdings: &[Arc<StoredHolding>],
    columns: &[ColumnId],
    buckets: &BucketSet,
) -> Option<Vec<Cover>> {
    let mut incomplete =
        vec![(Cover { buckets: buckets.clone(), projections: Vec::new() }, Vec::from_iter(0..columns.len()))];
    let mut covers = Vec::new();
    while let Some((Cover { buckets, mut projections }, mut missing_columns)) = incomplete.pop() {
        if buckets.is_empty() {
            continue;
        }
        if missing_columns.is_empty() && !projections.is_empty() {
            projections.shrink_to_fit();
            covers.push(Cover { buckets, projections });
            continue;
        }
        let candidates = holdings.iter().filter_map(|holding| {
            let find_column = |&index: &usize| {
                Some((holding.header.columns.iter().position(|id| *id == columns[index])?, index))
            };
            let columns = Arc::<[_]>::from_iter(missing_columns.iter().filter_map(find_column));
            let other_buckets = buckets.compute_difference(&holding.header.buckets);
            (other_buckets != buckets && columns.is_empty() == missing_columns.is_empty())
                .then(|| (Projection { holding: holding.clone(), columns }, other_buckets))
        });
        let (projection, other_buckets) = candidates.min_by_key(|(projection, others)| {
            (columns.len() - projection.columns.len(), others.count_buckets())
        })?;
        let buckets =
            if other_buckets.is_empty() { buckets } else { buckets.compute_difference(&other_buckets) };
        incomplete.push((
            Cover { buckets: other_buckets, projections: projections.clone() },
            missing_columns.clone(),
        ));
        missing_columns.retain(|index| projection.columns.iter().all(|(_, other)| other != index));
        projections.push(projection);
        incomplete.push((Cover { buckets, projections }, missing_columns));
    }
    Some(covers)
}
