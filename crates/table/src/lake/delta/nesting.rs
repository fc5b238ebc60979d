//! Limits the nesting of a log's files. The kernel's JSON and Parquet decoders recurse until the stack overflows.

use delta_kernel::FileMeta;
use delta_kernel::object_store::path::Path;
use delta_kernel::object_store::{self as store, ObjectStoreExt};
use plimsoll_protocol::{Result, bail};
use plimsoll_scan::measure_schema_depth;
use plimsoll_storage::name_file;

use super::log_store::LogStore;
use super::page_sizes::PageSizes;
use crate::footer::{TRAILER_BYTES, parse_trailer};

const MAX_JSON_DEPTH: usize = 512;
const MAX_SCHEMA_DEPTH: usize = 128;

/// `json` need not be valid.
pub fn check_json_depth(json: &[u8]) -> Result<()> {
    let (mut bytes, mut depth, mut is_in_string) = (json.iter(), 0usize, false);
    while let Some(byte) = bytes.next() {
        match (byte, is_in_string) {
            (b'"', _) => is_in_string = !is_in_string,
            (b'\\', true) => _ = bytes.next(),
            (b'[' | b'{', false) if depth == MAX_JSON_DEPTH => {
                bail!(DataCorrupted, "the JSON has more than {MAX_JSON_DEPTH} levels of nesting")
            }
            (b'[' | b'{', false) => depth += 1,
            (b']' | b'}', false) => depth = depth.saturating_sub(1),
            _ => {}
        }
    }
    Ok(())
}

fn check_schema_depth(footer: &[u8]) -> Result<()> {
    if measure_schema_depth(footer)? > MAX_SCHEMA_DEPTH {
        bail!(DataCorrupted, "the schema has more than {MAX_SCHEMA_DEPTH} levels of nesting");
    }
    Ok(())
}

/// Checks the footer that the kernel would read: that at the size which the log states, unless this is 0.
/// `store` then checks the pages that it reads.
pub async fn check_checkpoint_depth(store: &LogStore, file: &FileMeta) -> store::Result<()> {
    let path = &Path::from_url_path(file.location.path())?;
    let convert_error = |error| store.record_error(path, name_file(&format!("{}/{path}", store.url), error));
    let file_bytes = if file.size == 0 { store.head(path).await?.size } else { file.size };
    let footer_end = file_bytes.saturating_sub(TRAILER_BYTES);
    let trailer = store.get_range(path, footer_end..file_bytes).await?;
    let (_, footer_bytes) = parse_trailer(&trailer, file_bytes).map_err(convert_error)?;
    let footer = store.get_range(path, footer_end - footer_bytes..footer_end).await?;
    let page_sizes =
        check_schema_depth(&footer).and_then(|()| PageSizes::from_footer(&footer)).map_err(convert_error)?;
    store.page_sizes.lock().insert(path.clone(), page_sizes);
    Ok(())
}
