//! The Parquet files that workers write outside the store: see [`DataFileSpec`].

mod checks;
mod output_file;
pub(crate) mod summary;
mod writer;

use std::path::Path;
use std::sync::Arc;

use arrow::array::BinaryViewArray;
use arrow::datatypes::DataType;
use plimsoll_memory::QueryMemory;
use plimsoll_page::Batch;
#[cfg(doc)]
use plimsoll_protocol::data_files::DataFileSpec;
use plimsoll_protocol::data_files::WrittenFile;
use plimsoll_protocol::execution::AttemptId;
use plimsoll_protocol::result::{ResultPart, ResultSpec};
use plimsoll_protocol::{Result, error};
use tokio_util::sync::DropGuard;

use self::output_file::FileSystem;
use self::writer::DataFileWriter;
use crate::{ResultWriter, Store};

/// A [`ResultWriter`], unless the query writes data files. The result then gets their descriptions.
pub struct OutputWriter {
    result: ResultWriter,
    data_files: Option<Arc<DataFileWriter>>,
}

impl OutputWriter {
    pub fn new(
        store: Store,
        attempt_id: AttemptId,
        partition: u32,
        spec: &ResultSpec,
        types: &[DataType],
        memory: &QueryMemory,
        staging_directory: &Path,
    ) -> Self {
        let create_result_writer = |spec, types| {
            ResultWriter::new(store.clone(), attempt_id, partition, spec, types, memory, staging_directory)
        };
        let Some(file_spec) = spec.data_files.clone() else {
            return Self { result: create_result_writer(spec, types), data_files: None };
        };
        let (file_system, constraints) =
            (FileSystem::new(&store, memory, staging_directory), &spec.constraints);
        let writer = DataFileWriter::new(file_system, attempt_id, partition, file_spec, constraints, types);
        let result_spec = ResultSpec { constraints: Vec::new(), ..spec.clone() };
        Self { result: create_result_writer(&result_spec, &[DataType::BinaryView]), data_files: Some(writer) }
    }

    /// See [`ResultWriter::create_cancellation_guard`].
    pub fn create_cancellation_guard(&self) -> (DropGuard, Option<DropGuard>) {
        let cancellation = self.data_files.as_ref().map(|writer| writer.file_system.cancellation.clone());
        (self.result.create_cancellation_guard(), cancellation.map(|token| token.drop_guard()))
    }

    pub fn get_scratch_bytes(&self) -> usize {
        self.data_files
            .as_ref()
            .map_or_else(|| self.result.get_scratch_bytes(), |writer| writer.get_scratch_bytes())
    }

    pub fn write(&self, batch: Batch) -> Result<()> {
        match &self.data_files {
            Some(writer) => writer.write_batch(batch, &|file| self.report_file(file)),
            None => self.result.write(batch),
        }
    }

    /// Makes all files and parts durable, and returns the parts.
    pub fn finish(&self) -> Result<Vec<ResultPart>> {
        if let Some(writer) = &self.data_files {
            writer.finish_files(&|file| self.report_file(file))?;
        }
        self.result.finish()
    }

    fn report_file(&self, file: WrittenFile) -> Result<()> {
        let bytes = postcard::to_stdvec(&file).map_err(|source| error!(Internal, "{source}"))?;
        let descriptions = BinaryViewArray::from_iter([Some(&bytes)]);
        self.result.write(Batch::new(vec![Arc::new(descriptions)], 1))
    }
}
