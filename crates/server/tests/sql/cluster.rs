//! A coordinator and its workers as threads of the test process.

use std::io::Write;

use clap::{Args, Command};
use plimsoll_server::{Coordinator, CoordinatorConfig};
use plimsoll_worker::run_worker;
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

use crate::connection::Connection;
use crate::files::read_table_definitions;

pub struct Cluster {
    pub url: String,
    pub connection: Connection,
    _runtime: CoordinatorRuntime,
    _state_directory: TempDir,
}

/// A session needs larger stacks than a test's own runtime has.
struct CoordinatorRuntime(Option<Runtime>);

impl Drop for CoordinatorRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

fn parse_config<Config: Args>(arguments: &[&str]) -> Config {
    let command = Config::augment_args(Command::new("test").no_binary_name(true));
    Config::from_arg_matches(&command.get_matches_from(arguments)).unwrap()
}

impl Cluster {
    /// Starts a cluster that has the tables of `tables.sql`. Its workers run until the process exits. They divide
    /// their caps as usual, but share the process's unbounded heap.
    pub async fn start(worker_count: usize, refusal_probability: f64) -> Self {
        let state_directory = TempDir::new().unwrap();
        let state_path = state_directory.path().display();
        let config: CoordinatorConfig = parse_config(&[
            "--port=0",
            &format!("--store={state_path}/store"),
            &format!("--min-workers={worker_count}"),
        ]);
        config.store.create_store().await.unwrap();
        let runtime = Builder::new_multi_thread()
            .worker_threads(2)
            .thread_stack_size(32 << 20)
            .enable_all()
            .build()
            .unwrap();
        let (handle, _runtime) = (runtime.handle().clone(), CoordinatorRuntime(Some(runtime)));
        let coordinator = handle.spawn(Coordinator::bind(config)).await.unwrap().unwrap();
        for index in 0..worker_count {
            let config = parse_config(&[
                "--threads=2",
                // The code of this binary takes about 170 MB of the cap.
                "--memory-cap=384MiB",
                &format!("--coordinator={}", coordinator.get_control_address()),
                &format!("--spill-dir={state_path}/spill/{index}"),
                &format!("--refusal-probability={refusal_probability}"),
            ]);
            std::thread::spawn(|| {
                // A worker ends only at SIGTERM or if it cannot start, and the test would then wait for it.
                let outcome = run_worker(config);
                // The test harness would capture `eprintln`.
                _ = writeln!(std::io::stderr(), "a worker has ended: {outcome:?}");
                std::process::exit(1);
            });
        }
        let url = format!("host=127.0.0.1 port={} user=analyst", coordinator.get_sql_address().port());
        handle.spawn(coordinator.serve(std::future::pending()));
        let connection = Connection::open(&url).await.unwrap();
        connection.0.batch_execute(&read_table_definitions()).await.unwrap();
        Self { url, connection, _runtime, _state_directory: state_directory }
    }

    pub async fn count_spilled_queries(&self) -> i64 {
        let sql = "SELECT count(*) FROM system.queries WHERE spilled_bytes > 0";
        self.connection.0.query_one(sql, &[]).await.unwrap().get(0)
    }

    pub async fn fetch_plan(&self, sql: &str) -> String {
        let rows = self.connection.0.query(&format!("EXPLAIN {sql}"), &[]).await.unwrap();
        Vec::from_iter(rows.iter().map(|row| row.get::<_, &str>(0))).join("\n")
    }
}
