//! Keeps other accounts from the results, the history and the salted passwords of a directory store.
//!
//! The store's own directory keeps its mode, since it may hold other files, and exports for other accounts.

use std::fs::{self, DirBuilder, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use crate::objects::layout::{
    AUDIT_PREFIX, CATALOG_PREFIX, CHECKPOINT_KEY, DOCUMENT_PREFIXES, RESULT_PREFIX, TABLE_PREFIX,
};
use crate::objects::skip_missing;

const OWNER_BITS: u32 = 0o700;
const OWNER_FILE_BITS: u32 = 0o600;
const GROUP_READ_BIT: u32 = 0o040;
const OTHER_BITS: u32 = 0o007;

/// Creates the subdirectories of the store at `directory`, and restricts those that every account can access.
pub(crate) fn create_private_directories(directory: &Path) -> io::Result<()> {
    for prefix in [AUDIT_PREFIX, RESULT_PREFIX, TABLE_PREFIX].into_iter().chain(DOCUMENT_PREFIXES) {
        match DirBuilder::new().recursive(true).mode(OWNER_BITS).create(directory.join(prefix)) {
            // Only a running coordinator can free space.
            Err(source)
                if matches!(source.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {}
            outcome => outcome?,
        }
        restrict_to_owner(&directory.join(prefix))?;
    }
    restrict_to_owner(&directory.join(CHECKPOINT_KEY))
}

fn restrict_to_owner(path: &Path) -> io::Result<()> {
    let mode = skip_missing(path.metadata())?.map_or(0, |metadata| metadata.permissions().mode());
    if mode & OTHER_BITS == 0 {
        return Ok(());
    }
    fs::set_permissions(path, Permissions::from_mode(mode & OWNER_BITS)).map_err(|source| {
        let message =
            format!("every account can access {}, and its mode cannot be changed: {source}", path.display());
        io::Error::new(source.kind(), message)
    })
}

/// Replaces the object at `path` atomically, by a file that only its owner and the group of `catalog/` can read, the
/// latter if it can read that directory.
pub(crate) fn replace_private_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let (directory, name) = path.parent().zip(path.file_name()).expect("the path ends with a key");
    let staging_name = format!("{}#{}", name.display(), rand::random::<u32>());
    let mut file = tempfile::Builder::new().prefix(&staging_name).rand_bytes(0).tempfile_in(directory)?;
    let catalog = directory.join(CATALOG_PREFIX).metadata()?;
    if catalog.mode() & GROUP_READ_BIT != 0 && fchown(file.as_file(), None, Some(catalog.gid())).is_ok() {
        file.as_file().set_permissions(Permissions::from_mode(OWNER_FILE_BITS | GROUP_READ_BIT))?;
    }
    file.write_all(content)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    fs::File::open(directory)?.sync_all()
}
