//! The store on a directory. The end-to-end tests repeat its main paths on S3.

mod catalog;
mod checkpoint;
mod claims;
mod collector;
mod formats;
mod history;
mod results;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::{AsArray, Int64Array, RecordBatch, StringViewArray};
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef};
use plimsoll_budget::Pool;
use plimsoll_memory::{MemoryPool, QueryMemory};
use plimsoll_page::Batch;
use plimsoll_protocol::Result;
use plimsoll_protocol::execution::{AttemptId, Priority, QueryClass, QueryId};
use plimsoll_protocol::result::{ResultPart, ResultSpec, ResultTarget};
use plimsoll_storage::Storage;
use plimsoll_store::{Column, DataFiles, Manifest, OutputNaming, RelationConverter, ResultWriter, Store};

const TYPES: [DataType; 2] = [DataType::Int64, DataType::Utf8View];

/// Leaves tables without columns, and views as they are.
struct IdentityConverter;

impl RelationConverter for IdentityConverter {
    async fn infer_columns(&self, _: &str, _: &DataFiles) -> Result<Vec<Column>> {
        Ok(Vec::new())
    }

    async fn alias_outputs(&self, sql: &str, _: OutputNaming) -> Result<String> {
        Ok(sql.into())
    }
}

/// Each call stands for another process.
async fn start_store(directory: &Path) -> Result<Store> {
    let storage = Storage::new(tokio::runtime::Handle::current(), || ());
    let store = Store::open(&storage, directory.to_str().unwrap()).await?;
    store.create_if_absent().await?;
    store.attach_and_verify().await?;
    store.load_catalog(&IdentityConverter).await.map(|()| store)
}

async fn open_store(directory: &Path) -> Store {
    start_store(directory).await.unwrap()
}

fn build_attempt_id(query_id: u128, attempt: u32) -> AttemptId {
    AttemptId { query_id: QueryId(query_id), attempt }
}

fn build_spec(target: ResultTarget) -> ResultSpec {
    ResultSpec {
        target,
        column_names: vec!["id".into(), "label".into()],
        quota_bytes: u64::MAX,
        constraints: Vec::new(),
        data_files: None,
    }
}

fn build_schema() -> SchemaRef {
    let [id_type, label_type] = TYPES;
    Arc::new(Schema::new(vec![Field::new("id", id_type, true), Field::new("label", label_type, true)]))
}

fn create_memory(pool_bytes: usize) -> QueryMemory {
    MemoryPool::new(pool_bytes).create_account(Priority { class: QueryClass::Long, deadline: 0 })
}

fn build_batch(ids: std::ops::Range<i64>) -> Batch {
    let labels = StringViewArray::from_iter_values(ids.clone().map(|id| format!("the label of row {id}")));
    Batch::new(vec![Arc::new(Int64Array::from_iter_values(ids.clone())), Arc::new(labels)], ids.count())
}

fn create_writer(
    store: &Store,
    attempt_id: AttemptId,
    partition: u32,
    spec: &ResultSpec,
    memory: &QueryMemory,
) -> ResultWriter {
    ResultWriter::new(store.clone(), attempt_id, partition, spec, &TYPES, memory, Path::new(""))
}

/// Writes the rows with `ids` on a thread outside the runtime, as a worker does.
fn write_rows(writer: &ResultWriter, ids: std::ops::Range<i64>) -> Result<()> {
    let write = || {
        ids.clone()
            .step_by(4096)
            .try_for_each(|start| writer.write(build_batch(start..ids.end.min(start + 4096))))
    };
    std::thread::scope(|scope| scope.spawn(write).join().unwrap())
}

fn finish_parts(writer: &ResultWriter) -> Result<Vec<ResultPart>> {
    std::thread::scope(|scope| scope.spawn(|| writer.finish()).join().unwrap())
}

fn write_parts(
    store: &Store,
    attempt_id: AttemptId,
    target: ResultTarget,
    partition: u32,
    ids: std::ops::Range<i64>,
) -> Vec<ResultPart> {
    let writer = create_writer(store, attempt_id, partition, &build_spec(target), &create_memory(0));
    write_rows(&writer, ids).and_then(|()| finish_parts(&writer)).unwrap()
}

async fn publish_parts(
    store: &Store,
    attempt_id: AttemptId,
    target: ResultTarget,
    parts: Vec<ResultPart>,
) -> Result<Arc<Manifest>> {
    store.publish(attempt_id, ("analyst", 0), &build_spec(target), build_schema(), parts).await
}

/// Returns the ids, after checking each row's label.
fn list_ids(batches: &[RecordBatch]) -> Vec<i64> {
    let rows = batches.iter().flat_map(|batch| {
        batch.column(0).as_primitive::<Int64Type>().values().iter().zip(batch.column(1).as_string_view())
    });
    rows.inspect(|(id, label)| assert_eq!(*label, Some(&*format!("the label of row {id}"))))
        .map(|(id, _)| *id)
        .collect()
}

async fn read_ids(store: &Store, manifest: Arc<Manifest>) -> Result<Vec<i64>> {
    let reader = store.open_result(&manifest, &Pool::new("result parts", 64 << 20)).await?;
    let mut ids = Vec::new();
    while (ids.len() as u64) < manifest.get_row_count() {
        ids.extend(list_ids(&reader.read_part(ids.len() as u64).await?.decode_batches()?));
    }
    Ok(ids)
}

/// Returns the entries of `directory` in name order.
fn list_entries(directory: &Path) -> Vec<PathBuf> {
    let mut entries: Vec<_> =
        directory.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path()).collect();
    entries.sort();
    entries
}
