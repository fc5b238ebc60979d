//! What a table's log or catalog records about one of its files, besides its name, size and partition.

use std::cmp::Ordering;
use std::sync::Arc;

use plimsoll_protocol::expr::Scalar;
use plimsoll_scan::prune::{Domain, ValueSet, compare_scalars};

use crate::deletion::Deletion;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct FileRecord {
    /// It includes the deleted rows, and is used only for estimates.
    pub row_count: Option<u64>,
    pub statistics: FileStatistics,
    /// A row is deleted if any of these has it.
    pub deletions: Arc<[Deletion]>,
}

/// The values that each column may have in a file.
///
/// A table has up to a million files, so this is packed: for each column, a length and an encoded [`PackedDomain`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct FileStatistics(Arc<[u8]>);

/// Whether the column may have a NULL, whether it may have a value, and its bounds.
type PackedDomain<Bound> = (bool, bool, Option<(Bound, Bound)>);

impl FileStatistics {
    pub fn new(domains: impl IntoIterator<Item = Domain>) -> Self {
        let (mut bytes, mut known_length, mut buffer) = (Vec::new(), 0, [0; u8::MAX as usize]);
        for domain in domains {
            let bounds =
                if let ValueSet::Between(min, max) = &domain.values { Some((min, max)) } else { None };
            let packed: PackedDomain<&Scalar> =
                (domain.may_be_null, domain.values != ValueSet::Empty, bounds);
            match postcard::to_slice(&packed, &mut buffer) {
                Ok(encoded) if domain != Domain::UNKNOWN => {
                    bytes.push(encoded.len() as u8);
                    bytes.extend_from_slice(encoded);
                    known_length = bytes.len();
                }
                _ => bytes.push(0),
            }
        }
        Self(bytes[..known_length].into())
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.0.len()
    }

    pub fn get_domain(&self, column_index: usize) -> Domain {
        let mut rest = &*self.0;
        let mut entries = std::iter::from_fn(|| {
            let length = *rest.split_off_first()?;
            rest.split_off(..usize::from(length))
        });
        let Some(Ok((may_be_null, may_have_value, bounds))) =
            entries.nth(column_index).map(postcard::from_bytes::<PackedDomain<Scalar>>)
        else {
            return Domain::UNKNOWN;
        };
        let values = match bounds {
            Some((min, max)) => ValueSet::Between(min, max),
            None if may_have_value => ValueSet::Any,
            None => ValueSet::Empty,
        };
        Domain { may_be_null, values }
    }
}

pub(crate) fn build_domain(
    bounds: Option<(Scalar, Scalar)>,
    null_count: Option<u64>,
    row_count: Option<u64>,
) -> Domain {
    let values = match bounds {
        Some((min, max)) if compare_scalars(&min, &max).is_some_and(Ordering::is_le) => {
            ValueSet::Between(min, max)
        }
        None if null_count.is_some() && null_count == row_count => ValueSet::Empty,
        _ => ValueSet::Any,
    };
    Domain { may_be_null: null_count != Some(0), values }
}
