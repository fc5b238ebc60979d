//! A directory in which each subdirectory, and each top-level Parquet file, is a table.

use futures::{StreamExt, TryStreamExt, stream};
use plimsoll_protocol::{ErrorKind, Result};
use plimsoll_storage::{Entries, FileEntry, describe_link_target, normalize_url};
use tokio::time::{Duration, timeout};

use super::empty_files::remove_empty_files;
use super::names::remove_hidden_entries;
use super::tree::{CONCURRENT_LISTINGS, Root, find_root};
use crate::MetadataStorage;
use crate::file::File;
use crate::footer::MAGIC;
use crate::partition::Partition;

/// In the list of all tables, a symbolic link whose target does not answer for this long counts as a table.
const LINK_TIMEOUT: Duration = Duration::from_secs(2);

/// The target of a symbolic link may be on a hung mount, so it is examined only for a table that it can be.
pub struct DataDirectory {
    url: String,
    entries: Entries,
}

fn strip_extension(entry_name: &str) -> Option<&str> {
    entry_name.strip_suffix(".parquet").or_else(|| entry_name.strip_suffix(".parq"))
}

impl DataDirectory {
    pub async fn read(storage: &MetadataStorage, url: &str) -> Result<Self> {
        let url = normalize_url(url)?;
        Ok(match find_root(storage, &url, storage.list_without_link_targets(&url)).await? {
            Root::Directory(entries) => Self { url, entries: entries.unwrap_or_default() },
            Root::File { parent_url, entry } => {
                Self { url: parent_url, entries: Entries { files: vec![entry], ..Entries::default() } }
            }
        })
    }

    /// Returns the name and the URL of each table, sorted. With `name`, only those that equal it apart from case.
    pub async fn list_tables(
        &self,
        storage: &MetadataStorage,
        name: Option<&str>,
    ) -> Result<Vec<(String, String)>> {
        let is_selected = |table_name: &str| name.is_none_or(|name| name.eq_ignore_ascii_case(table_name));
        let is_candidate = |entry_name: &str| {
            is_selected(entry_name) || strip_extension(entry_name).is_some_and(is_selected)
        };
        let select_names =
            |names: &[String]| Vec::from_iter(names.iter().filter(|name| is_candidate(name)).cloned());
        let mut entries = Entries {
            files: self.entries.files.iter().filter(|file| is_candidate(&file.name)).cloned().collect(),
            directories: select_names(&self.entries.directories),
            ..Entries::default()
        };
        let links = stream::iter(select_names(&self.entries.links))
            .map(|link_name| self.examine_link(link_name, name.is_none()));
        for (link_name, file) in links.buffered(CONCURRENT_LISTINGS).try_collect::<Vec<_>>().await? {
            match file {
                Some(file) => entries.files.push(file),
                None => entries.directories.push(link_name),
            }
        }
        remove_hidden_entries(&mut entries);
        remove_empty_files(storage, &self.url, &mut entries.files, false).await?;
        let directories = entries.directories.iter().filter(|name| !name.is_empty());
        let mut tables: Vec<_> =
            directories.map(|name| (name.clone(), format!("{}/{name}", self.url))).collect();
        for entry in &entries.files {
            let file = File::new(&self.url, entry, Partition::default());
            let table_name = match strip_extension(&entry.name) {
                Some(stem) => stem,
                None if entry.name.contains('.') => continue,
                None => match file.read_start(storage, 4).await {
                    Ok(bytes) if bytes == MAGIC => &entry.name,
                    Err(error) if error.kind == ErrorKind::Io => return Err(error),
                    _ => continue,
                },
            };
            tables.push((table_name.to_owned(), file.url.to_string()));
        }
        tables.retain(|(table_name, _)| is_selected(table_name));
        tables.sort();
        Ok(tables)
    }

    /// Returns `link_name`, and its target if that is a file.
    async fn examine_link(&self, link_name: String, may_skip: bool) -> Result<(String, Option<FileEntry>)> {
        let url = format!("{}/{link_name}", self.url);
        let link_timeout = if may_skip { LINK_TIMEOUT } else { Duration::MAX };
        let file = timeout(link_timeout, describe_link_target(&url)).await.unwrap_or_else(|_| {
            // Its name decides. Such an entry is only listed, and a statement that opens it examines it again.
            let file = FileEntry { name: link_name.as_str().into(), bytes: 1, version: "".into() };
            Ok(strip_extension(&link_name).map(|_| file))
        })?;
        Ok((link_name, file))
    }
}
