//! `plimsoll demo`: runs the main job, with spilling, on a temporary cluster over generated data.

use std::io::stdout;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::Args;

use crate::cluster::{ClusterOptions, DISK_TEMP_DIRECTORY, LocalCluster, add_worker_options};
use crate::generate::{GenerateConfig, generate_data};
use crate::listen_for_shutdown;
use crate::sql::client::{Client, InterruptListener, parse_size};
use crate::sql::connection::ConnectionConfig;
use crate::sql::output::{Format, create_writer};

const MAIN_JOB: &str = include_str!("../../../../../tools/bench/workload/route_day.sql");
const CLUSTER_OPTIONS: [&str; 5] =
    ["--workers=2", "--threads=2", "--memory-cap=200MB", "--port=0", "--log-level=error"];
const SHOWN_ROW_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct DemoConfig {
    /// The data set's size; 0.02 is 120 million scan events and 18 million parcels
    #[arg(long, value_name = "F", default_value_t = 0.02)]
    scale: f64,
    /// Where to put the temporary data and spill files, about 4 GB at the default scale
    #[arg(long, value_name = "DIRECTORY", default_value = DISK_TEMP_DIRECTORY)]
    temp_dir: PathBuf,
}

pub async fn run_demo(config: DemoConfig) -> Result<()> {
    let directory = tempfile::TempDir::with_prefix_in("plimsoll-demo-", &config.temp_dir)
        .with_context(|| format!("cannot use --temp-dir {}", config.temp_dir.display()))?;
    tokio::select! {
        result = run_demo_in(directory.path(), config.scale) => result,
        () = listen_for_shutdown()? => bail!("interrupted"),
    }
}

async fn run_demo_in(directory: &Path, scale: f64) -> Result<()> {
    let location = directory.join("tables").display().to_string();
    println!("Generating the freight data set at scale {scale} in {location}");
    let directory_options = [format!("--data={location}"), format!("--state-dir={}", directory.display())];
    generate_data(GenerateConfig {
        location,
        scale,
        seed: 1,
        shard_count: NonZeroUsize::MIN,
        shard_index: 0,
    })
    .await?;

    println!("Starting a cluster with {}", CLUSTER_OPTIONS[..3].join(" "));
    let command = add_worker_options(ClusterOptions::augment_args(clap::Command::new("cluster")));
    let options = CLUSTER_OPTIONS.into_iter().map(String::from).chain(directory_options);
    let cluster = LocalCluster::bind(&command.no_binary_name(true).try_get_matches_from(options)?).await?;
    let address = cluster.coordinator.get_sql_address();
    let connection = ConnectionConfig {
        host: address.ip().to_string(),
        port: address.port(),
        user: "demo".into(),
        tls_ca: None,
    };
    let (finish_sender, finished) = tokio::sync::oneshot::channel::<()>();
    let run_job = async move {
        let _finish_on_drop = finish_sender;
        run_main_job(Client::connect(&connection).await?).await
    };
    tokio::try_join!(run_job, cluster.run(async { _ = finished.await })).map(drop)
}

async fn run_main_job(mut client: Client) -> Result<()> {
    let sql = format!("{}ORDER BY 1, 2", MAIN_JOB.replace("{depot_id}", "1"));
    println!("\n{sql}\n");
    let mut output = stdout();
    let writer = create_writer(Format::Table, SHOWN_ROW_COUNT, &mut output);
    let summary = client.execute(&sql, writer, &mut InterruptListener::new()?).await?;
    println!("{summary}\n");
    let sql = "SELECT pid, peak_rss_bytes, memory_cap_bytes FROM system.workers ORDER BY pid";
    for (index, row) in client.fetch_rows(sql).await?.iter().enumerate() {
        let (peak, cap) = (parse_size(row, 1)?, parse_size(row, 2)?);
        println!("Worker {index}: peak resident memory {peak} of its {cap} cap");
    }
    Ok(())
}
