//! `plimsoll cluster`: a coordinator in this process, and supervised `plimsoll-worker` child processes.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{ArgMatches, Args};
use futures::future::try_join_all;
use plimsoll::logging::LogConfig;
use plimsoll::options::{CONFIG_OPTION, get_variable_name};
use plimsoll_server::{Coordinator, CoordinatorConfig, StoreConfig};
use plimsoll_spill::find_memory_file_system;
use plimsoll_storage::normalize_url;
use plimsoll_worker::WorkerConfig;
use tokio::process::{Child, Command};
use tokio_util::sync::CancellationToken;

/// A worker that reports an error this soon after its first start is misconfigured, and is not restarted.
const STARTUP_PERIOD: Duration = Duration::from_secs(5);
const MIN_RESTART_INTERVAL: Duration = Duration::from_secs(1);
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(3);
/// Unlike `/tmp`, it survives a reboot, so it is on a disk.
pub const DISK_TEMP_DIRECTORY: &str = "/var/tmp";
/// The options that the cluster sets for each worker.
const PER_WORKER_OPTIONS: [&str; 4] = ["coordinator", "spill-dir", "cache-dir", "exchange-port"];
const LOCAL_DEFAULTS: [(&str, &str); 3] =
    [("shutdown-timeout", "1s"), ("memory-cap", "256MiB"), ("threads", "2")];

#[derive(clap::Args)]
pub struct ClusterOptions {
    /// The number of worker processes
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    workers: u16,
    /// Holds `spill/` and `cache/`, with one subdirectory a worker in each, and the default `store/`
    #[arg(long, value_name = "DIRECTORY", default_value = "plimsoll-state")]
    state_dir: PathBuf,
    #[command(flatten)]
    coordinator: CoordinatorConfig,
}

/// Returns the options that the cluster passes on to every worker.
fn list_worker_options() -> Vec<clap::Arg> {
    let command = LogConfig::augment_args(WorkerConfig::augment_args(clap::Command::new("worker")));
    let is_shared = |arg: &&clap::Arg| arg.get_long().is_some_and(|long| !PER_WORKER_OPTIONS.contains(&long));
    command.get_arguments().filter(is_shared).cloned().collect()
}

pub fn add_worker_options(mut command: clap::Command) -> clap::Command {
    for arg in list_worker_options() {
        if command.get_arguments().all(|existing| existing.get_id() != arg.get_id()) {
            command = command.arg(arg.help_heading("Each worker"));
        }
    }
    command.mut_args(|arg| match LOCAL_DEFAULTS.iter().find(|(long, _)| arg.get_long() == Some(long)) {
        Some((_, value)) => {
            let help = arg.get_help().map(ToString::to_string).unwrap_or_default();
            let (help, _replaced_default) = help.split_once(" [default:").unwrap_or((&help, ""));
            arg.required(false).default_value(value).help(help.to_owned())
        }
        None => arg,
    })
}

/// A cluster whose coordinator has its ports, and whose workers have not started.
pub struct LocalCluster {
    pub coordinator: Coordinator,
    workers: Vec<Command>,
}

impl LocalCluster {
    /// `matches` come from a command that was passed through [`add_worker_options`].
    pub async fn bind(matches: &ArgMatches) -> Result<Self> {
        let ClusterOptions { workers, state_dir, coordinator: mut config } =
            clap::FromArgMatches::from_arg_matches(matches)?;
        create_default_store(&mut config.store, &state_dir).await?;
        config.min_workers = workers.into();
        let coordinator = Coordinator::bind(config).await?;
        let workers = (0..workers).map(|index| {
            let mut spill_directory = state_dir.join(format!("spill/worker-{index}"));
            // Spill files have no names, so workers can share a directory.
            if let Some(name) = find_memory_file_system(&spill_directory) {
                tracing::warn!("--state-dir is on {name}, so worker {index} spills to {DISK_TEMP_DIRECTORY}");
                spill_directory = DISK_TEMP_DIRECTORY.into();
            }
            let cache_directory = state_dir.join(format!("cache/worker-{index}"));
            let mut command = create_worker_command(
                matches,
                coordinator.get_control_address(),
                spill_directory,
                cache_directory,
            )?;
            if let Some(&first_port) = matches.get_one::<u16>("health_port").filter(|&&port| port > 0) {
                let port =
                    first_port.checked_add(index).context("--health-port leaves no port for each worker")?;
                command.arg(format!("--health-port={port}"));
            }
            Ok(command)
        });
        Ok(Self { workers: workers.collect::<Result<_>>()?, coordinator })
    }

    /// Must be polled on the main thread: the kernel kills a worker when the thread that started it exits.
    pub async fn run(self, shutdown: impl Future<Output = ()> + Send + 'static) -> Result<()> {
        let stop_workers = CancellationToken::new();
        let serve = async {
            let _guard = stop_workers.drop_guard_ref();
            Ok(self.coordinator.serve(shutdown).await?)
        };
        let workers = self.workers.into_iter().enumerate();
        let supervisors = workers.map(|(index, command)| supervise_worker(index, command, &stop_workers));
        tokio::try_join!(serve, try_join_all(supervisors)).map(drop)
    }
}

/// Creates the store if it is under `state_directory`, as it is by default.
async fn create_default_store(store: &mut StoreConfig, state_directory: &Path) -> Result<()> {
    let state_url = normalize_url(&state_directory.display().to_string())?;
    let location = store.location.get_or_insert_with(|| state_directory.join("store").display().to_string());
    if Path::new(&normalize_url(location)?).starts_with(state_url) {
        // These workers have no cgroups of their own, at whose limits the store's files could get them killed.
        if let Some(name) = find_memory_file_system(state_directory) {
            tracing::warn!("--state-dir is on {name}, so the store takes memory, and a reboot loses it");
            store.allow_memory_store = true;
        }
        store.create_store().await?;
    }
    Ok(())
}

fn create_worker_command(
    matches: &ArgMatches,
    control: SocketAddr,
    spill_directory: PathBuf,
    cache_directory: PathBuf,
) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?.with_file_name("plimsoll-worker"));
    command.arg(format!("--coordinator={control}")).arg("--spill-dir").arg(spill_directory);
    command.arg("--cache-dir").arg(cache_directory);
    command.arg("--exchange-port=0").env_remove(get_variable_name(CONFIG_OPTION));
    // Variables, unlike arguments, are not visible to other users.
    for arg in list_worker_options() {
        if let (Some(long), Ok(Some(values))) = (arg.get_long(), matches.try_get_raw(arg.get_id().as_str())) {
            let value: OsString = values.collect::<Vec<_>>().join(",".as_ref());
            command.env(get_variable_name(long), value);
        }
    }
    // In its own process group, a worker does not receive the terminal's Ctrl-C before the coordinator stops.
    command.stdin(Stdio::null()).process_group(0).kill_on_drop(true);
    let parent_pid = std::process::id();
    let die_with_parent = move || {
        // SAFETY: PR_SET_PDEATHSIG takes one integer and accesses no memory.
        let is_armed = unsafe { libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL) } == 0;
        // The parent may have died between the fork and the prctl.
        match is_armed && std::os::unix::process::parent_id() == parent_pid {
            true => Ok(()),
            false => Err(std::io::Error::from_raw_os_error(libc::ESRCH)),
        }
    };
    // SAFETY: the closure makes only async-signal-safe system calls, and does not allocate.
    unsafe { command.pre_exec(die_with_parent) };
    Ok(command)
}

async fn supervise_worker(index: usize, mut command: Command, stop: &CancellationToken) -> Result<()> {
    let first_start = Instant::now();
    while !stop.is_cancelled() {
        let earliest_restart = tokio::time::sleep(MIN_RESTART_INTERVAL);
        let program = PathBuf::from(command.as_std().get_program());
        let mut child = command.spawn().with_context(|| format!("cannot start {}", program.display()))?;
        let Some(status) = stop.run_until_cancelled(child.wait()).await.transpose()? else {
            return terminate_worker(child).await;
        };
        let has_reported_error = status.code().is_some_and(|code| code != 0);
        ensure!(
            !has_reported_error || first_start.elapsed() > STARTUP_PERIOD,
            "worker {index} could not start ({status})"
        );
        tracing::warn!(worker_index = index, %status, "restarting a worker that exited");
        stop.run_until_cancelled(earliest_restart).await;
    }
    Ok(())
}

async fn terminate_worker(mut child: Child) -> Result<()> {
    if let Some(pid) = child.id() {
        // SAFETY: kill accesses no memory, and the pid is still the child's because it has not been reaped.
        unsafe { libc::kill(pid as libc::pid_t, libc::SIGTERM) };
    }
    if tokio::time::timeout(TERMINATION_TIMEOUT, child.wait()).await.is_err() {
        child.kill().await?;
    }
    Ok(())
}
