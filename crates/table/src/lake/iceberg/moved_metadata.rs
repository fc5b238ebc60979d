//! Searches for the metadata files that a table has had since its `write.metadata.path` was set.
//!
//! The commit that sets the property is already written to the new directory, so `metadata/` seldom has a trace of it.

use futures::future::try_join_all;
use plimsoll_protocol::failure::Cause;
use plimsoll_protocol::{Error, ErrorKind, Result};
use plimsoll_storage::is_local;

use super::METADATA_DIRECTORY;
use super::metadata_files::parse_file_number;
use crate::MetadataStorage;

const MAX_DIRECTORY_COUNT: usize = 32;
const DATA_DIRECTORY: &str = "data";
const FILE_EXTENSIONS: [&str; 9] = ["avro", "crc", "gz", "json", "orc", "parquet", "puffin", "stats", "text"];

/// An entry that is denied, or that a file system cannot open, such as a broken link, must not disable its table.
fn is_outage(url: &str, error: &Error) -> bool {
    if is_local(url) { error.has_cause(Cause::Unresponsive) } else { error.kind == ErrorKind::Io }
}

/// Returns the directory and the name of the highest metadata file in each other directory of the table, and in
/// `stated_url`, if its number exceeds `current_number`.
pub async fn list_moved_files(
    storage: &MetadataStorage,
    table_url: &str,
    stated_url: Option<String>,
    current_number: u64,
) -> Result<Vec<(String, String)>> {
    let (metadata_url, data_url) =
        (&format!("{table_url}/{METADATA_DIRECTORY}"), format!("{table_url}/{DATA_DIRECTORY}"));
    let search_directory = |url: String| async move {
        let preview = match storage.preview_directory(&url).await {
            Err(error) if !is_outage(&url, &error) => None,
            outcome => outcome?,
        };
        let (mut names, mut file) = (preview.unwrap_or_default().names, None);
        if url != *metadata_url && names.iter().any(|name| name.ends_with(".avro") || name.contains(".json"))
        {
            // The preview may be incomplete.
            let listing = storage.list_file_range(&url, "0".into().."w".into()).await?;
            let numbered = listing.into_iter().filter(|(file, _)| file.bytes > 0).filter_map(|(file, _)| {
                Some((parse_file_number(&file.name).filter(|&number| number > current_number)?, file.name))
            });
            file = numbered.max().map(|(_, name)| (url.clone(), name.into()));
        }
        names.retain(|name| {
            !name.contains('=')
                && name.rsplit_once('.').is_none_or(|(_, extension)| !FILE_EXTENSIONS.contains(&extension))
        });
        names.sort();
        Result::<_>::Ok((file, Vec::from_iter(names.iter().map(|name| format!("{url}/{name}")))))
    };
    let mut level = Vec::from_iter(stated_url.into_iter().chain([table_url.into()]));
    let (mut files, mut remaining_count) = (Vec::new(), MAX_DIRECTORY_COUNT);
    while !level.is_empty() {
        remaining_count -= level.len();
        for (file, child_urls) in
            try_join_all(std::mem::take(&mut level).into_iter().map(search_directory)).await?
        {
            files.extend(file);
            level.extend(child_urls.into_iter().filter(|url| *url != data_url));
        }
        level.truncate(remaining_count);
    }
    Ok(files)
}
