//! The kernel's default engine, confined to one table's directory. Its calls block.

use std::num::NonZero;
use std::sync::Arc;

use delta_kernel::engine::arrow_data::ArrowEngineData;
use delta_kernel::object_store::ObjectStoreExt;
use delta_kernel::parquet::arrow::ArrowWriter;
use delta_kernel::parquet::basic::Compression;
use delta_kernel::parquet::file::properties::WriterProperties;
use delta_kernel::schema::SchemaRef;
use delta_kernel::{
    Engine, EngineData, EvaluationHandler, FileDataReadResultIterator, FileMeta, JsonHandler, KernelError,
    KernelResult, KernelResultIteratorStatic, ParquetFooter, ParquetHandler, PredicateRef, StorageHandler,
};
use delta_kernel_default_engine::executor::TaskExecutor;
use delta_kernel_default_engine::executor::tokio::TokioMultiThreadExecutor;
use delta_kernel_default_engine::{DefaultEngine, DefaultEngineBuilder};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use plimsoll_protocol::{Error, error};
use plimsoll_storage::FileEntry;
use url::Url;

use super::LOG_DIRECTORY;
use super::log_store::LogStore;
use super::nesting::check_checkpoint_depth;
use crate::MetadataStorage;

/// The URL by which the kernel knows every table. Given a file URL, it would access the file system itself.
pub const TABLE_ROOT: &str = "table:///";
const CONCURRENT_READS: NonZero<usize> = NonZero::new(16).unwrap();

pub struct LogEngine {
    store: LogStore,
    executor: Arc<TokioMultiThreadExecutor>,
    engine: DefaultEngine<TokioMultiThreadExecutor>,
}

impl LogEngine {
    pub fn new(storage: &MetadataStorage, url: &str) -> Self {
        let store = LogStore::new(storage, url);
        let executor = Arc::new(TokioMultiThreadExecutor::new(storage.get_runtime().clone()));
        let builder = DefaultEngineBuilder::new(Arc::new(store.clone())).with_buffer_size(CONCURRENT_READS);
        Self { store, engine: builder.with_task_executor(executor.clone()).build(), executor }
    }

    pub fn get_url(&self) -> &str {
        &self.store.url
    }

    pub fn get_listed_file(&self, name: &str) -> Option<FileEntry> {
        self.store.listed_files.lock().get(&format!("{LOG_DIRECTORY}/{name}")).cloned()
    }

    /// Makes `_last_checkpoint` appear absent. Returns its version, if it was read before.
    pub fn hide_checkpoint_hint(&self) -> Option<u64> {
        let mut hint = self.store.hint.lock();
        hint.is_hidden = true;
        hint.content.as_ref()?.version
    }

    /// Fails if the checkpoint that `_last_checkpoint` describes is shorter than that states. One in JSON would be valid.
    pub fn check_checkpoint_size(&self) -> Result<(), Error> {
        let hint = self.store.hint.lock();
        let Some(file) = hint.content.as_ref().and_then(|content| content.v2_checkpoint.as_ref()) else {
            return Ok(());
        };
        let (name, stated_bytes) = (file.path.rsplit('/').next().unwrap_or_default(), file.size_in_bytes);
        match self.get_listed_file(name) {
            Some(listed) if listed.bytes < stated_bytes => Err(error!(
                DataCorrupted,
                "the log of Delta table {} is invalid: {name} has {} of its {stated_bytes} bytes",
                self.get_url(),
                listed.bytes
            )),
            _ => Ok(()),
        }
    }

    pub fn take_storage_error(&self) -> Option<Error> {
        self.store.failure.lock().take()
    }

    pub fn convert_error(&self, source: KernelError) -> Error {
        let url = self.get_url();
        self.take_storage_error().unwrap_or_else(|| match source {
            KernelError::Backtraced { source, .. } => self.convert_error(*source),
            KernelError::EmptyLog => error!(UndefinedTable, "Delta table {url} has no commit"),
            KernelError::MaxCatalogVersion(_) => {
                error!(Unsupported, "Delta table {url}: the feature catalogManaged is not supported")
            }
            KernelError::Unsupported(message) => error!(Unsupported, "Delta table {url}: {message}"),
            _ => error!(
                DataCorrupted,
                "the log of Delta table {url} is invalid: {}",
                source.to_string().replace(TABLE_ROOT, "")
            ),
        })
    }
}

impl Engine for LogEngine {
    fn evaluation_handler(&self) -> Arc<dyn EvaluationHandler> {
        self.engine.evaluation_handler()
    }

    fn storage_handler(&self) -> Arc<dyn StorageHandler> {
        self.engine.storage_handler()
    }

    fn json_handler(&self) -> Arc<dyn JsonHandler> {
        self.engine.json_handler()
    }

    fn parquet_handler(&self) -> Arc<dyn ParquetHandler> {
        let (store, executor) = (self.store.clone(), self.executor.clone());
        Arc::new(CheckpointHandler { handler: self.engine.parquet_handler(), store, executor })
    }
}

/// Checks each file before `handler` reads it, and writes a file in one request.
struct CheckpointHandler {
    handler: Arc<dyn ParquetHandler>,
    store: LogStore,
    executor: Arc<TokioMultiThreadExecutor>,
}

impl CheckpointHandler {
    fn check_files(&self, files: &[FileMeta]) -> KernelResult<()> {
        files.iter().try_for_each(check_location)?;
        let start_check = |file: &FileMeta| {
            let (store, file) = (self.store.clone(), file.clone());
            async move { check_checkpoint_depth(&store, &file).await }.boxed()
        };
        let checks = stream::iter(Vec::from_iter(files.iter().map(start_check)));
        Ok(self.executor.block_on(checks.buffered(CONCURRENT_READS.get()).try_collect())?)
    }
}

/// A checkpoint can name a sidecar by any URL, and the default handler would request an HTTP one itself.
fn check_location(FileMeta { location, .. }: &FileMeta) -> KernelResult<()> {
    match location.as_str().starts_with(TABLE_ROOT) {
        true => Ok(()),
        false => {
            Err(KernelError::unsupported(format!("the absolute path of sidecar {location} is not supported")))
        }
    }
}

impl ParquetHandler for CheckpointHandler {
    fn read_parquet_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        predicate: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        self.check_files(files)?;
        self.handler.read_parquet_files(files, schema, predicate)
    }

    fn read_parquet_footer(&self, file: &FileMeta) -> KernelResult<ParquetFooter> {
        self.check_files(std::slice::from_ref(file))?;
        self.handler.read_parquet_footer(file)
    }

    fn write_parquet_file(
        &self,
        url: Url,
        batches: KernelResultIteratorStatic<Box<dyn EngineData>>,
    ) -> KernelResult<u64> {
        let mut writer = None;
        for batch in batches {
            let batch = ArrowEngineData::try_from_engine_data(batch?)?;
            let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
            let writer = match &mut writer {
                Some(writer) => writer,
                None => writer.insert(ArrowWriter::try_new(
                    Vec::new(),
                    batch.record_batch().schema(),
                    Some(properties),
                )?),
            };
            writer.write(batch.record_batch())?;
        }
        let content =
            writer.ok_or_else(|| KernelError::generic("a checkpoint has no actions"))?.into_inner()?;
        let (store, byte_count) = (self.store.clone(), content.len() as u64);
        self.executor.block_on(async move { store.put(&url.path().into(), content.into()).await })?;
        Ok(byte_count)
    }
}
