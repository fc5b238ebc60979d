//! A coordinator process: its configuration, and the protocols that clients speak to it.

mod config;
mod connection_limits;
mod credentials;
mod flight;
mod http;
mod peer_monitor;
mod postgres;
mod response_memory;
mod store;
mod tls;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use plimsoll_coordinator::{Cluster, ClusterConfig, WorkerState};
use plimsoll_link::Link;
use plimsoll_protocol::{Result, error};
use plimsoll_scan::TableStorage;
use plimsoll_session::{Service, wait_for_storage};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub use crate::config::{CoordinatorConfig, Endpoint};
use crate::connection_limits::ConnectionLimits;
use crate::http::{HttpServer, StartedServer};
use crate::postgres::PostgresServer;
pub use crate::store::StoreConfig;

/// The `application_name` of `plimsoll sql`, which reads a value by its length and not as a C string.
pub const SQL_COMMAND_NAME: &str = "plimsoll sql";
const WORKER_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How long a commit may outlast `--shutdown-timeout`. The files in `deploy/` allow 30 s beyond that timeout.
const FINAL_COMMIT_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a shutdown waits to tell a client the outcome of its statement or its login.
const FINAL_MESSAGE_TIMEOUT: Duration = Duration::from_secs(1);
const FINAL_FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
const LISTEN_BACKLOG: u32 = 4096;

/// A coordinator whose ports are bound. Workers can register, and clients wait for [`Self::serve`].
pub struct Coordinator {
    config: CoordinatorConfig,
    limits: ConnectionLimits,
    certificates: Option<tls::CertificateSource>,
    service: Arc<Service>,
    postgres: Arc<PostgresServer>,
    sql_listener: TcpListener,
    sql_address: SocketAddr,
    http: Arc<HttpServer>,
    _http_task: AbortOnDropHandle<Infallible>,
    flight_listener: TcpListener,
    flight_address: SocketAddr,
}

impl Coordinator {
    pub async fn bind(config: CoordinatorConfig) -> Result<Self> {
        config.check_required_options()?;
        config.check_security()?;
        let limits = ConnectionLimits::raise_and_divide(config.max_connections.into())?;
        let certificates = tls::watch_certificate(&config).await?;
        let (sql_listener, sql_address) = bind_listener(config.get_address(Endpoint::Sql), "--port")?;
        let (http_listener, http_address) = bind_listener(config.get_address(Endpoint::Http), "--http-port")?;
        let (flight_listener, flight_address) =
            bind_listener(config.get_address(Endpoint::Flight), "--flight-port")?;

        let started_http = StartedServer::default();
        let scheme = if certificates.is_some() { "https" } else { "http" };
        tracing::info!(url = format!("{scheme}://{http_address}/"), "serving the web page");
        let _http_task = AbortOnDropHandle::new(tokio::spawn(started_http.clone().serve(
            http_listener,
            certificates.clone(),
            limits.http_connection_count,
        )));

        let storage = TableStorage::new(Handle::current(), || ());
        let store = config.store.open_store(&storage).await?;
        wait_for_storage(|| store.attach_and_verify()).await?;
        let (address, link) = (config.get_address(Endpoint::Control), Link::new(&config.link)?);
        let split_queue_bytes = config.service.get_split_queue_bytes();
        let cluster = Cluster::start(
            ClusterConfig {
                address,
                link,
                limits: config.limits,
                split_queue_bytes,
                node_absence_timeout: config.node_absence_timeout.into(),
            },
            store.clone(),
        )?;
        let service = Service::start(config.service.clone(), cluster, store, storage).await?;
        let http = HttpServer::new(service.clone());
        started_http.set_server(&http);
        let postgres = Arc::new(PostgresServer::new(service.clone(), &config, limits, certificates.clone()));
        Ok(Self {
            config,
            limits,
            certificates,
            service,
            postgres,
            sql_listener,
            sql_address,
            flight_listener,
            flight_address,
            http,
            _http_task,
        })
    }

    pub fn get_control_address(&self) -> SocketAddr {
        self.service.get_cluster().get_address()
    }

    pub fn get_sql_address(&self) -> SocketAddr {
        self.sql_address
    }

    /// Serves clients until `shutdown` completes, and then gives running statements time to finish.
    pub async fn serve(self, shutdown: impl Future<Output = ()>) -> Result<()> {
        let draining = CancellationToken::new();
        let flight = flight::build_server(
            self.service.clone(),
            &self.config,
            self.limits,
            self.flight_listener,
            self.certificates,
            draining.clone(),
        )?;
        let mut flight = std::pin::pin!(flight);
        let accept_clients = async {
            wait_for_workers(self.service.get_cluster(), self.config.min_workers).await;
            let control = self.service.get_cluster().get_address();
            tracing::info!(sql = %self.sql_address, %control, flight = %self.flight_address, "coordinator ready");
            self.http.set_accepting_sql(true);
            tokio::select! {
                () = self.postgres.accept_clients(&self.sql_listener) => Ok(()),
                outcome = &mut flight => outcome,
            }
        };
        tokio::select! {
            outcome = accept_clients => return outcome,
            () = shutdown => {}
        }
        self.http.set_accepting_sql(false);
        draining.cancel();
        let mut clients = std::pin::pin!(futures::future::join(
            self.postgres.drain(self.sql_listener, self.sql_address),
            flight
        ));
        if tokio::time::timeout(*self.config.shutdown_timeout, &mut clients).await.is_err() {
            self.postgres.terminate_sessions();
            let final_replies = async {
                _ = tokio::time::timeout(FINAL_COMMIT_TIMEOUT, self.service.finish_commits()).await;
                tokio::time::sleep(FINAL_MESSAGE_TIMEOUT).await;
            };
            tokio::select! {
                biased;
                () = final_replies => {}
                _ = clients => {}
            }
        }
        self.service.fail_deliveries(&error!(Shutdown, "the delivery outlasted --shutdown-timeout"));
        if !matches!(
            tokio::time::timeout(FINAL_FLUSH_TIMEOUT, self.service.flush_history()).await,
            Ok(Ok(()))
        ) {
            tracing::warn!(
                "the latest queries are missing from the history, because the store is unavailable"
            );
        }
        Ok(())
    }
}

async fn wait_for_workers(cluster: &Cluster, worker_count: usize) {
    while count_active_workers(cluster) < worker_count {
        tokio::time::sleep(WORKER_POLL_INTERVAL).await;
    }
}

fn count_active_workers(cluster: &Cluster) -> usize {
    cluster.list_workers().iter().filter(|worker| worker.state == WorkerState::Active).count()
}

fn bind_listener(address: SocketAddr, option: &str) -> Result<(TcpListener, SocketAddr)> {
    let bind = || {
        let socket = if address.is_ipv4() {
            tokio::net::TcpSocket::new_v4()
        } else {
            tokio::net::TcpSocket::new_v6()
        }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let bound_address = socket.local_addr()?;
        std::io::Result::Ok((socket.listen(LISTEN_BACKLOG)?, bound_address))
    };
    bind().map_err(|source| error!(Io, "cannot listen on {address} ({option}): {source}"))
}
