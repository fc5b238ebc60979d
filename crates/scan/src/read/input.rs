//! Reads the bytes of one row group, from exactly the file version that the split names.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use plimsoll_protocol::scan::{BlockChecksums, RowGroup};
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_storage::block_checksums::{BLOCK_BYTES, align_to_blocks, verify_blocks};
use plimsoll_storage::{MountedFile, get_path, is_local, open_version};

use super::prefetch::{Prefetcher, Streams};
use super::scratch::{Charge, Scratch};
use crate::TableStorage;

pub enum Input<'a> {
    /// The row group needs no column chunk.
    Unused,
    Local(LocalFile<'a>),
    Remote(Prefetcher<'a>),
}

pub struct LocalFile<'a> {
    storage: &'a TableStorage,
    file: Rc<MountedFile>,
    checksums: Option<&'a BlockChecksums>,
    /// Holds a checksummed block of which a read needs only a part.
    block: RefCell<Vec<u8>>,
    _block_charge: Charge<'a>,
}

/// The local file that was opened last, with its URL and version. Opening takes two context switches, so consecutive row
/// groups share it.
pub type LastFile = Option<([Arc<str>; 2], Rc<MountedFile>)>;

/// Returns the scratch with which a local file's checksums are verified.
pub fn get_block_buffer_bytes(row_group: &RowGroup) -> usize {
    row_group.checksums.as_ref().map_or(0, |_| BLOCK_BYTES as usize)
}

impl<'a> Input<'a> {
    pub fn open(
        storage: &'a TableStorage,
        row_group: &'a RowGroup,
        scratch: &'a Scratch,
        streams: Option<Streams>,
        last_file: &mut LastFile,
    ) -> Result<Self> {
        if row_group.list_chunks().next().is_none() {
            return Ok(Self::Unused);
        }
        if !is_local(&row_group.url) {
            let location = storage.resolve_url(&row_group.url)?;
            return Ok(Self::Remote(Prefetcher::start(storage, location, row_group, scratch, streams)?));
        }
        let (block_bytes, mut charge) = (get_block_buffer_bytes(row_group), scratch.create_charge());
        charge.grow_to(block_bytes)?;
        let key = [row_group.url.clone(), row_group.version.clone()];
        let file = match last_file.take().filter(|(last_key, _)| *last_key == key) {
            Some((_, file)) => file,
            None => open_local_file(storage, row_group)?.into(),
        };
        *last_file = Some((key, file.clone()));
        Ok(Self::Local(LocalFile {
            storage,
            file,
            checksums: row_group.checksums.as_ref(),
            block: vec![0; block_bytes].into(),
            _block_charge: charge,
        }))
    }

    pub fn read_at(&self, offset: u64, output: &mut [u8]) -> Result<()> {
        match self {
            Self::Unused => bail!(Internal, "the row group has no column chunk"),
            Self::Local(file) => file.read_and_verify(offset, output),
            Self::Remote(prefetcher) => prefetcher.read_at(offset, output),
        }
    }

    /// Fails if the file was modified in place since it was opened. An object store checks every request.
    pub fn verify_version(&self) -> Result<()> {
        let Self::Local(LocalFile { storage, file, .. }) = self else { return Ok(()) };
        let current = file.read_metadata(&|_| storage.check_wait())?.map_err(convert_io_error)?;
        if current.len() != file.metadata.len() || current.modified().ok() != file.metadata.modified().ok() {
            bail!(SourceChanged, "the file was modified during the query");
        }
        Ok(())
    }
}

impl LocalFile<'_> {
    fn read_and_verify(&self, mut offset: u64, mut output: &mut [u8]) -> Result<()> {
        let Some(checksums) = self.checksums else { return self.read_at(offset, output) };
        let read_blocks = |offset, blocks: &mut [u8]| {
            self.read_at(offset, blocks).and_then(|()| verify_blocks(checksums, offset, blocks))
        };
        while !output.is_empty() {
            let range = align_to_blocks(checksums, offset..offset + 1);
            let mut length = output.len() - output.len() % BLOCK_BYTES as usize;
            if range.start == offset && length > 0 {
                read_blocks(offset, &mut output[..length])?;
            } else {
                let mut buffer = self.block.borrow_mut();
                let block = &mut buffer[..(range.end - range.start) as usize];
                read_blocks(range.start, block)?;
                length = output.len().min((range.end - offset) as usize);
                output[..length].copy_from_slice(&block[(offset - range.start) as usize..][..length]);
            }
            (offset, output) = (offset + length as u64, &mut output[length..]);
        }
        Ok(())
    }

    /// Keeps the CPU if the bytes are in the page cache.
    fn read_at(&self, offset: u64, output: &mut [u8]) -> Result<()> {
        let Self { storage, file, .. } = self;
        file.read_exact_at(output, offset, || storage.notify_before_io(), &|_| storage.check_wait())?
            .map_err(convert_io_error)
    }
}

fn open_local_file(storage: &TableStorage, row_group: &RowGroup) -> Result<MountedFile> {
    let version = row_group.version.clone();
    let open_file = Arc::new(move |path: &_| open_version(path, &version).map(Some));
    let file =
        storage.read_threads.access_path(get_path(&row_group.url), open_file, &|_| storage.check_wait())?;
    Ok(file.expect("the access opens a file"))
}

fn convert_io_error(source: std::io::Error) -> Error {
    error!(Io, "{source}")
}
