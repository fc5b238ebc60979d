//! A table in a temporary directory.

use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, RecordBatch, new_empty_array};
use arrow::datatypes::{DataType, Field};
use futures::TryStreamExt;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_protocol::scan::{ScanColumn, ScanSpec, Split};
use plimsoll_scan::{ScanOutcome, Scanner, SplitProgress, TableStorage};
use plimsoll_spill::{DiskBuffers, SpillConfig, SpillDirectory};
use plimsoll_table::{Declaration, MetadataStorage, Table, TableSnapshot};

pub struct Fixture {
    directory: tempfile::TempDir,
    pub runtime: tokio::runtime::Runtime,
    pub storage: MetadataStorage,
}

impl Fixture {
    pub fn new() -> Self {
        Self::create_in(tempfile::tempdir().unwrap())
    }

    pub fn create_in(directory: tempfile::TempDir) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let storage = MetadataStorage::new(TableStorage::new(runtime.handle().clone(), || {}));
        Self { directory, runtime, storage }
    }

    pub fn get_url(&self) -> &str {
        self.directory.path().to_str().unwrap()
    }

    pub fn write_bytes(&self, name: &str, bytes: &[u8]) -> PathBuf {
        let path = self.directory.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(&path, bytes).unwrap();
        path
    }

    pub fn write_columns(&self, name: &str, columns: &[(&str, ArrayRef)]) -> PathBuf {
        let rows = RecordBatch::try_from_iter(columns.iter().cloned()).unwrap();
        self.write_bytes(name, &encode_file(&rows, WriterProperties::default()))
    }

    pub fn open_table(&self) -> Result<Arc<Table>> {
        self.runtime.block_on(Table::open(&self.storage, self.get_url()))
    }

    pub fn open_with_columns(
        &self,
        url: &str,
        columns: &[Field],
        has_column_list: Option<bool>,
    ) -> Result<Arc<Table>> {
        let declaration = Declaration { columns: columns.into(), has_column_list, ..Default::default() };
        self.runtime.block_on(Table::open_revision(&self.storage, url, &declaration, Default::default()))
    }

    pub fn take_snapshot(&self, table: &Table) -> TableSnapshot {
        self.runtime.block_on(table.freeze(&[select_all(table)], None)).unwrap().clone()
    }

    pub fn list_splits(&self, table: &Arc<Table>, spec: &ScanSpec) -> Result<Vec<Split>> {
        self.runtime.block_on(table.list_splits(spec).try_collect())
    }

    /// Starts each split without scratch, so that every scan is interrupted and resumed.
    pub fn read_splits(&self, spec: &ScanSpec, splits: &[Split]) -> Result<Batch> {
        Self::collect_rows(&Scanner::new(spec, (*self.storage).clone())?, spec, splits, false)
    }

    /// Returns a scanner that spills every row group of which it reads several columns.
    pub fn create_spilling_scanner(&self, spec: &ScanSpec) -> Scanner {
        static DIRECTORY: LazyLock<Arc<SpillDirectory>> = LazyLock::new(|| {
            let config = SpillConfig {
                path: env!("CARGO_TARGET_TMPDIR").into(),
                worker_quota_bytes: 1 << 30,
                query_quota_bytes: 1 << 30,
                max_extent_count: u64::MAX,
                buffers: DiskBuffers::new(4).unwrap(),
                before_io: || (),
            };
            SpillDirectory::open(config).unwrap()
        });
        Scanner::new(spec, (*self.storage).clone()).unwrap().with_spilling(DIRECTORY.create_space(), 0)
    }

    /// A scan that `is_spilling` also returns between windows, and asks for the same scratch.
    pub fn collect_rows(
        scanner: &Scanner,
        spec: &ScanSpec,
        splits: &[Split],
        is_spilling: bool,
    ) -> Result<Batch> {
        let empty_columns = spec.output.iter().map(|&index| new_empty_array(&spec.columns[index].data_type));
        let mut batches = vec![Batch::new(empty_columns.collect(), 0)];
        let mut collect_batch = |batch: Batch| {
            assert!(batch.row_count <= MAX_BATCH_ROWS);
            assert!(batch.row_count == 1 || batch.get_decoded_bytes() <= MAX_BATCH_BYTES);
            batch.columns.iter().for_each(|column| column.to_data().validate_full().unwrap());
            batches.push(batch);
            Ok(())
        };
        for split in splits {
            let (mut progress, mut scratch_bytes) = (SplitProgress::default(), 0);
            while let ScanOutcome::NeedsScratch(bytes) =
                scanner.read_split(split, &mut progress, scratch_bytes, &mut collect_batch)?
            {
                assert!(bytes > scratch_bytes || is_spilling);
                if bytes > 64 << 20 {
                    plimsoll_protocol::bail!(OutOfMemory, "{} needs {bytes} bytes", split.row_groups[0].url);
                }
                scratch_bytes = bytes;
            }
        }
        Batch::concatenate(&batches)
    }

    pub fn scan_table(&self, table: &Arc<Table>, spec: &ScanSpec) -> Result<Batch> {
        self.read_splits(spec, &self.list_splits(table, spec)?)
    }

    pub fn scan_all(&self) -> Result<Batch> {
        let table = self.open_table()?;
        self.scan_table(&table, &select_all(&table))
    }
}

pub fn encode_file(rows: &RecordBatch, properties: WriterProperties) -> Vec<u8> {
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties)).unwrap();
    writer.write(rows).unwrap();
    writer.into_inner().unwrap()
}

pub fn select_all(table: &Table) -> ScanSpec {
    let fields = table.get_schema().fields().iter();
    let columns: Vec<_> = fields
        .map(|field| ScanColumn { name: field.name().clone(), data_type: field.data_type().clone() })
        .collect();
    ScanSpec {
        table_name: "test".into(),
        has_position_column: false,
        ignores_duplicates: false,
        output: (0..columns.len()).collect(),
        columns,
        filter: None,
    }
}

pub fn build_predicate(function: Function, arguments: Vec<Expr>) -> Expr {
    Expr::build_call(function, arguments, DataType::Boolean)
}

pub fn compare_column(spec: &ScanSpec, index: usize, function: Function, value: Scalar) -> Expr {
    build_predicate(
        function,
        vec![Expr::Column(index), Expr::Literal(value, spec.columns[index].data_type.clone())],
    )
}

#[track_caller]
pub fn assert_batches_equal(actual: &Batch, expected: &Batch, context: &str) {
    assert_eq!(actual.row_count, expected.row_count, "{context}");
    assert_eq!(actual.columns.len(), expected.columns.len(), "{context}");
    for (index, (actual, expected)) in actual.columns.iter().zip(&expected.columns).enumerate() {
        assert!(actual == expected, "column {index} of type {} differs: {context}", expected.data_type());
    }
}
