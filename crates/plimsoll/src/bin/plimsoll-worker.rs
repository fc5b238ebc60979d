//! One worker. It is a separate binary because mapped code counts against the memory cap.

use clap::{CommandFactory, FromArgMatches, Parser};
use plimsoll::logging::{LogConfig, WORKER_QUEUE_LENGTH};
use plimsoll::options::parse_options;
use plimsoll_worker::{WorkerConfig, run_worker};

plimsoll_memory::install_bounded_heap!();

#[derive(Parser)]
#[command(name = "plimsoll-worker", version, about = "Runs one Plimsoll worker under a hard memory cap")]
struct Options {
    #[command(flatten)]
    worker: WorkerConfig,
    #[command(flatten)]
    logging: LogConfig,
}

fn main() -> anyhow::Result<()> {
    let options = Options::from_arg_matches(&parse_options(Options::command())?)?;
    let _log_queue = options.logging.install_subscriber(WORKER_QUEUE_LENGTH)?;
    Ok(run_worker(options.worker)?)
}
