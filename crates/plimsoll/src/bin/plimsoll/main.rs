//! The `plimsoll` command.

// The future of a client's session nests more deeply than the default allows.
#![recursion_limit = "256"]

mod cluster;
mod demo;
mod generate;
mod progress;
mod sql;

use clap::{CommandFactory, FromArgMatches, Parser};
use plimsoll::logging::{COORDINATOR_QUEUE_LENGTH, LogConfig};
use plimsoll::options::parse_options;
use plimsoll_budget::CountingAllocator;
use plimsoll_server::{Coordinator, CoordinatorConfig, StoreConfig};
use tokio::signal::unix::{SignalKind, signal};

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[derive(Parser)]
#[command(name = "plimsoll", version, about)]
enum Subcommand {
    /// Generates data, starts a local cluster and runs a join that spills
    Demo(demo::DemoConfig),
    /// Runs one coordinator and its workers on this machine, in the foreground
    Cluster {
        #[command(flatten)]
        _options: cluster::ClusterOptions,
        #[command(flatten)]
        logging: LogConfig,
    },
    /// Creates a store
    Init(StoreConfig),
    /// Runs one coordinator
    Coordinator {
        #[command(flatten)]
        config: CoordinatorConfig,
        #[command(flatten)]
        logging: LogConfig,
    },
    /// Runs SQL statements, or an interactive shell
    Sql(sql::SqlConfig),
    /// Writes the freight data set
    Generate(generate::GenerateConfig),
}

/// Installs the handlers at once, and returns a future that completes on SIGTERM or Ctrl-C.
fn listen_for_shutdown() -> anyhow::Result<impl Future<Output = ()> + Send + 'static> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Copying or dropping a syntax tree recurses once for each level that the planner's limits admit.
const THREAD_STACK_BYTES: usize = 32 << 20;

/// By default glibc gives each new thread an arena, up to eight a CPU, and each retains its peak. Memory would
/// then creep up as threads for blocking calls come and go. See `journal/coordinator-memory.md`.
#[cfg(target_env = "gnu")]
fn limit_malloc_arenas() {
    let cpu_count = std::thread::available_parallelism().map_or(1, usize::from);
    // Unless they are fixed, the two thresholds grow until each arena keeps up to 64 MiB that it has freed.
    let parameters = [
        (libc::M_ARENA_MAX, cpu_count as libc::c_int),
        (libc::M_MMAP_THRESHOLD, 4 << 20),
        (libc::M_TRIM_THRESHOLD, 1 << 20),
    ];
    for (name, value) in parameters {
        // SAFETY: `mallopt` only sets a parameter, and no other thread exists yet.
        unsafe { libc::mallopt(name, value) };
    }
}

fn main() -> anyhow::Result<()> {
    #[cfg(target_env = "gnu")]
    limit_malloc_arenas();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.enable_all().thread_stack_size(THREAD_STACK_BYTES).build()?.block_on(run_subcommand())
}

async fn run_subcommand() -> anyhow::Result<()> {
    let matches =
        parse_options(Subcommand::command().mut_subcommand("cluster", cluster::add_worker_options))?;
    match Subcommand::from_arg_matches(&matches)? {
        Subcommand::Demo(config) => demo::run_demo(config).await,
        Subcommand::Cluster { logging, .. } => {
            let _log_queue = logging.install_subscriber(COORDINATOR_QUEUE_LENGTH)?;
            let matches = matches.subcommand_matches("cluster").expect("it is the selected subcommand");
            let mut shutdown = Box::pin(listen_for_shutdown()?);
            tokio::select! {
                cluster = cluster::LocalCluster::bind(matches) => cluster?.run(shutdown).await,
                () = &mut shutdown => Ok(()),
            }
        }
        Subcommand::Init(config) => {
            let outcome =
                if config.create_store().await? { "Created a store" } else { "There is already a store" };
            println!("{outcome} at {}", config.location.unwrap_or_default());
            Ok(())
        }
        Subcommand::Coordinator { config, logging } => {
            let _log_queue = logging.install_subscriber(COORDINATOR_QUEUE_LENGTH)?;
            let mut shutdown = Box::pin(listen_for_shutdown()?);
            tokio::select! {
                coordinator = Coordinator::bind(config) => Ok(coordinator?.serve(shutdown).await?),
                () = &mut shutdown => Ok(()),
            }
        }
        Subcommand::Sql(config) => sql::run_sql(config).await,
        Subcommand::Generate(config) => generate::generate_data(config).await,
    }
}
