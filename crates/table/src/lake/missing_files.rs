//! Tells a file that a commit has removed from one that is lost: the version read after the failure still has it.

use std::collections::HashMap;

use plimsoll_protocol::{Error, ErrorKind, error};

use crate::file::Origin;
use crate::{File, FileId};

pub(crate) struct MissingFiles(quick_cache::sync::Cache<FileId, Error>);

impl Default for MissingFiles {
    fn default() -> Self {
        Self(quick_cache::sync::Cache::new(256))
    }
}

impl MissingFiles {
    /// `error` is that of loading the file's footer and deletions.
    pub fn record_outcome(&self, file: &File, error: Option<&Error>) {
        match error {
            _ if file.origin != Origin::Logged => {}
            Some(error) if error.kind == ErrorKind::SourceChanged => self.0.insert(
                file.get_id(),
                error!(DataCorrupted, "{}, though the table's version lists it", error.message),
            ),
            None if !self.0.is_empty() => _ = self.0.remove(&file.get_id()),
            _ => {}
        }
    }

    pub fn list_errors(&self) -> HashMap<FileId, Error> {
        self.0.iter().collect()
    }
}
