//! The unsampled files whose types have failed a statement. Later samples of their tables include them.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use arrow::datatypes::DataType;
use futures::future::try_join_all;
use parking_lot::Mutex;
use plimsoll_protocol::{Error, ErrorKind, Result};
use plimsoll_scan::Footer;

use crate::{File, MetadataStorage};

const MAX_TABLE_COUNT: usize = 1024;
/// For each table.
const MAX_FILE_COUNT: usize = 64;

/// A column's name, and a type that a file has for it and that the inferred one does not include.
pub type WiderType = (String, DataType);

#[derive(Default)]
struct TableAdditions {
    /// Their values may still convert exactly, and until one does not, the table keeps its types.
    candidates: Vec<(WiderType, File)>,
    files: Vec<File>,
    last_addition_time: Option<Instant>,
}

/// By the table's URL.
pub(crate) struct SampleAdditions(quick_cache::sync::Cache<String, Arc<Mutex<TableAdditions>>>);

impl Default for SampleAdditions {
    fn default() -> Self {
        Self(quick_cache::sync::Cache::new(MAX_TABLE_COUNT))
    }
}

impl SampleAdditions {
    pub fn record_candidate(&self, table_url: &str, wider_type: WiderType, file: &File) {
        let Ok(table) = self.0.get_or_insert_with(table_url, || Ok::<_, Infallible>(Arc::default()));
        let candidates = &mut table.lock().candidates;
        candidates.retain(|(other, _)| *other != wider_type);
        if candidates.len() < MAX_FILE_COUNT {
            candidates.push((wider_type, file.clone()));
        }
    }
}

impl MetadataStorage {
    /// Adds the files that may have caused `error` to the sample of their table. Returns whether that sample has grown
    /// since `start_time`, when the failed statement began, which can then succeed with the wider types.
    pub fn extend_sample(&self, error: &Error, start_time: Instant) -> bool {
        if !matches!(error.kind, ErrorKind::TypeMismatch | ErrorKind::InvalidData) {
            return false;
        }
        let mut has_grown = false;
        for (url, table) in self.caches.sample_additions.0.iter() {
            // The error may come from a worker or from a shared pass. Either names the file.
            if !error.message.contains(&format!("{url}/")) {
                continue;
            }
            let table = &mut *table.lock();
            for (_, file) in table.candidates.drain(..) {
                if table.files.len() < MAX_FILE_COUNT
                    && table.files.iter().all(|other| other.get_content_id() != file.get_content_id())
                {
                    table.files.push(file);
                    table.last_addition_time = Some(Instant::now());
                }
            }
            has_grown |= table.last_addition_time >= Some(start_time);
        }
        has_grown
    }

    /// Forgets the files that were replaced or removed.
    pub(crate) async fn load_sample_additions(&self, table_url: &str) -> Result<Vec<(File, Arc<Footer>)>> {
        let Some(table) = &self.caches.sample_additions.0.get(table_url) else { return Ok(Vec::new()) };
        let load_file = |file: File| async move {
            let loading = async {
                match self.describe_file(&file.url).await? {
                    Some(entry) if entry.version == file.version => file.load_footer(self).await.map(Some),
                    _ => Ok(None),
                }
            };
            match loading.await {
                Ok(Some(footer)) => Ok(Some((file, footer))),
                Err(error) if error.kind == ErrorKind::Io => Err(error),
                _ => {
                    table.lock().files.retain(|other| other.get_content_id() != file.get_content_id());
                    Ok(None)
                }
            }
        };
        let files = table.lock().files.clone();
        Ok(try_join_all(files.into_iter().map(load_file)).await?.into_iter().flatten().collect())
    }
}
