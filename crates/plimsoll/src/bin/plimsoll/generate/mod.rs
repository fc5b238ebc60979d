//! `plimsoll generate`: writes the freight data set as Parquet, one directory a table.

mod tables;

use std::num::NonZeroUsize;
use std::ops::Range;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use object_store::buffered::BufWriter;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use plimsoll_storage::{Location, Storage};
use tokio::runtime::Handle;
use tokio_util::io::SyncIoBridge;

use self::tables::{DataSet, HIGH_CARDINALITY_COLUMNS, Table};
use crate::progress::create_progress_bar;

const ROWS_PER_FILE: u64 = 4_000_000;
const ROWS_PER_ROW_GROUP: usize = 1_000_000;
const ROWS_PER_BATCH: u64 = 20_000;
/// Below this range there are no parcels, and above it `customer_id` exceeds 32 bits.
const SCALE_RANGE: std::ops::RangeInclusive<f64> = 1e-8..=100.0;

#[derive(clap::Args)]
pub struct GenerateConfig {
    /// A directory or an S3 URL
    #[arg(value_name = "LOCATION")]
    pub location: String,
    /// 1 is 6 billion scan events and 900 million parcels, about 110 GB
    #[arg(long, value_name = "F", default_value_t = 0.01)]
    pub scale: f64,
    /// The output depends only on the scale and this seed
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
    /// Divides the files among this many invocations, such as one a machine
    #[arg(long, value_name = "N", default_value = "1")]
    pub shard_count: NonZeroUsize,
    /// The shard that this invocation writes, from 0
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub shard_index: usize,
}

struct OutputFile {
    table: Table,
    rows: Range<u64>,
    location: Location,
}

pub async fn generate_data(config: GenerateConfig) -> anyhow::Result<()> {
    let GenerateConfig { scale, seed, shard_count, shard_index, .. } = config;
    ensure!(SCALE_RANGE.contains(&scale), "--scale {scale} is outside {SCALE_RANGE:?}");
    ensure!(shard_index < shard_count.get(), "--shard-index {shard_index} must be below {shard_count}");
    let data_set = DataSet { scale, seed };
    let root = Storage::new(Handle::current(), || ()).resolve_url(&config.location)?;
    let files: Vec<_> = list_files(data_set, &root).skip(shard_index).step_by(shard_count.get()).collect();
    refuse_existing_files(&root, &files, data_set).await?;

    let progress = create_progress_bar("Generating");
    progress.set_length(files.iter().map(|file| file.rows.end - file.rows.start).sum());
    stream::iter(files)
        .map(|file| {
            let (path, progress) = (file.location.path.clone(), progress.clone());
            let task = tokio::task::spawn_blocking(move || write_file(data_set, file, &progress));
            async move { task.await?.with_context(|| format!("cannot write {path}")) }
        })
        .buffer_unordered(std::thread::available_parallelism()?.get())
        .try_collect()
        .await
}

fn list_files(data_set: DataSet, root: &Location) -> impl Iterator<Item = OutputFile> {
    Table::ALL.into_iter().flat_map(move |table| {
        let ranges = split_range(0..data_set.get_row_count(table), ROWS_PER_FILE);
        ranges.enumerate().map(move |(index, rows)| {
            let path = root.path.clone().join(table.get_name()).join(format!("part-{index:05}.parquet"));
            OutputFile { table, rows, location: Location { store: root.store.clone(), path } }
        })
    })
}

fn split_range(rows: Range<u64>, length: u64) -> impl Iterator<Item = Range<u64>> {
    rows.clone().step_by(length as usize).map(move |start| start..rows.end.min(start + length))
}

/// Fails if the tables' directories hold anything but other shards' files, so that nothing is overwritten and
/// no table mixes two data sets.
async fn refuse_existing_files(
    root: &Location,
    files: &[OutputFile],
    data_set: DataSet,
) -> anyhow::Result<()> {
    let mut other_paths: std::collections::HashSet<_> =
        list_files(data_set, root).map(|file| file.location.path).collect();
    for file in files {
        other_paths.remove(&file.location.path);
    }
    for table in Table::ALL {
        let mut objects = root.store.list(Some(&root.path.clone().join(table.get_name())));
        while let Some(object) = objects.try_next().await? {
            let path = object.location;
            ensure!(
                other_paths.contains(&path),
                "{path} already exists; remove it or choose another location"
            );
        }
    }
    Ok(())
}

fn write_file(data_set: DataSet, file: OutputFile, progress: &ProgressBar) -> anyhow::Result<()> {
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_max_row_group_row_count(Some(ROWS_PER_ROW_GROUP));
    for column in HIGH_CARDINALITY_COLUMNS {
        properties = properties.set_column_dictionary_enabled(column.into(), false);
    }
    let upload = BufWriter::new(file.location.store, file.location.path).with_max_concurrency(2);
    let mut output = SyncIoBridge::new(upload);
    let schema = data_set.build_batch(file.table, 0..0)?.schema();
    let mut writer = ArrowWriter::try_new(&mut output, schema, Some(properties.build()))?;
    for rows in split_range(file.rows, ROWS_PER_BATCH) {
        let batch = data_set.build_batch(file.table, rows)?;
        writer.write(&batch)?;
        progress.inc(batch.num_rows() as u64);
    }
    writer.close()?;
    Ok(output.shutdown()?)
}
