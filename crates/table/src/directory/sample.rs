//! The files from which a table's columns are inferred.
//!
//! No predicate is known yet, so a directory or a file that cannot be read is left out. It fails the scans that
//! select it.

use std::ops::ControlFlow;
use std::sync::Arc;

use futures::{StreamExt, stream};
use plimsoll_protocol::{Error, ErrorKind, Result};

use super::tree::{CONCURRENT_LISTINGS, Directory};
use crate::MetadataStorage;
use crate::file::{File, load_footers};
use crate::snapshot::{count_files, get_sample_size, select_files, spread_indexes};
use plimsoll_scan::Footer;

pub type SampledFile = (File, Arc<Footer>);

/// The most directories of one level, and the most files, that are all visited.
#[derive(Clone, Copy)]
pub struct SampleLimits {
    directory_count: usize,
    file_count: usize,
}

impl SampleLimits {
    pub const DEFAULT: Self = Self { directory_count: 32, file_count: 256 };
    pub const ALL_DIRECTORIES: Self = Self { directory_count: usize::MAX, ..Self::DEFAULT };
    pub const ALL_FILES: Self = Self { directory_count: usize::MAX, file_count: usize::MAX };
}

/// What a sample has left out.
pub struct Omissions {
    /// The files of the table that each sampled file stands for.
    pub file_weight: f64,
    pub exceeds_limits: bool,
    pub first_error: Option<Error>,
}

impl Default for Omissions {
    fn default() -> Self {
        Self { file_weight: 1.0, exceeds_limits: false, first_error: None }
    }
}

impl Omissions {
    fn apply_limit(&mut self, count: usize, limit: usize) {
        if count > limit {
            self.exceeds_limits = true;
            self.file_weight *= count as f64 / get_sample_size(count, limit) as f64;
        }
    }

    /// A failure of the storage is not particular to one file, and must not change the table's columns.
    fn allow_error<T>(&mut self, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(error) if !matches!(error.kind, ErrorKind::Io | ErrorKind::Internal) => {
                self.first_error.get_or_insert(error);
                Ok(None)
            }
            other => other.map(Some),
        }
    }
}

/// Passes evenly spaced files under `root` to `visit`, until it breaks.
pub async fn visit_sample(
    storage: &MetadataStorage,
    root: &Arc<Directory>,
    limits: SampleLimits,
    mut visit: impl FnMut(File, Arc<Footer>) -> Result<ControlFlow<()>>,
) -> Result<Omissions> {
    let mut omissions = Omissions::default();
    let (mut groups, mut level) = (Vec::new(), vec![root.clone()]);
    while !level.is_empty() {
        omissions.apply_limit(level.len(), limits.directory_count);
        let chosen: Vec<_> =
            spread_indexes(level.len(), limits.directory_count).map(|index| level[index].clone()).collect();
        let list_directory = |directory: Arc<Directory>| async move {
            directory.load_listing(storage).await?;
            Ok(directory)
        };
        let mut listings = stream::iter(chosen).map(list_directory).buffered(CONCURRENT_LISTINGS);
        level.clear();
        while let Some(outcome) = listings.next().await {
            if let Some(directory) = omissions.allow_error(outcome)? {
                level.extend_from_slice(directory.get_known_directories());
                groups.push(directory.get_contents().group.clone());
            }
        }
    }
    let file_count = count_files(&groups);
    omissions.apply_limit(file_count, limits.file_count);
    let mut footers =
        load_footers(storage, select_files(groups.into(), spread_indexes(file_count, limits.file_count)));
    while let Some(outcome) = footers.next().await {
        if let Some((file, footer)) = omissions.allow_error(outcome)?
            && visit(file, footer)?.is_break()
        {
            break;
        }
    }
    Ok(omissions)
}
