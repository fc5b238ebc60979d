//! Arrow Flight SQL.
//!
//! `GetFlightInfo` runs a statement and returns a ticket. The ticket of a query that ran on the cluster is a
//! statement that reads its saved result, so it can be redeemed again, and on any coordinator. Other tickets
//! hold their rows. Prepared statements, tickets and tokens are self-contained: the server keeps no state.

mod authentication;
mod encoding;
mod metadata;
mod service;
mod statements;
mod transport;

use std::sync::Arc;
use std::time::Duration;

use arrow_flight::flight_service_server::FlightServiceServer;
use aws_lc_rs::hmac;
use axum::middleware;
use futures::StreamExt;
use plimsoll_protocol::{Error, ErrorKind, Result, error};
use plimsoll_session::Service;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tonic::service::Routes;
use tonic::transport::Server;
use tonic::{Code, Status};

use crate::CoordinatorConfig;
use crate::connection_limits::ConnectionLimits;
use crate::tls::CertificateSource;

/// gRPC clients refuse headers of more than 8 KiB, and percent-encoding can triple a message.
const MAX_ERROR_BYTES: usize = 2 << 10;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);

struct FlightServer {
    service: Arc<Service>,
    token_key: hmac::Key,
    request_permits: Arc<Semaphore>,
    /// Those that a shutdown waits for. Once it is closed, no statement starts.
    requests: TaskTracker,
}

/// Returns the future that serves clients until `draining` fires and their requests have ended.
pub fn build_server(
    service: Arc<Service>,
    config: &CoordinatorConfig,
    limits: ConnectionLimits,
    listener: TcpListener,
    certificates: Option<CertificateSource>,
    draining: CancellationToken,
) -> Result<impl Future<Output = Result<()>> + use<>> {
    // An HTTP/2 keepalive would time out behind the rows that a slow client has yet to read.
    let mut builder = Server::builder();
    let request_permits = Arc::new(Semaphore::new(config.max_connections.into()));
    let (token_key, requests) = (config.link.derive_token_key()?, TaskTracker::new());
    let server = Arc::new(FlightServer { service, token_key, request_permits, requests: requests.clone() });
    let methods = Routes::new(FlightServiceServer::from_arc(server.clone())).into_axum_router();
    let router = builder
        .add_routes(methods.layer(middleware::from_fn_with_state(server, transport::handle_request)).into());
    let incoming = transport::accept_connections(listener, limits.flight_connection_count);
    let drain = async move {
        draining.cancelled().await;
        requests.close();
        requests.wait().await;
    };
    Ok(async {
        let Some(certificates) = certificates else {
            return router.serve_with_incoming_shutdown(incoming, drain).await.map_err(build_server_error);
        };
        let handshakes = incoming.map(move |connection| {
            let acceptor = certificates.borrow().build_acceptor("h2");
            tokio::time::timeout(HANDSHAKE_TIMEOUT, async move { acceptor.accept(connection?).await })
        });
        // `incoming` limits the number of connections, and so of handshakes.
        let outcomes = handshakes.buffer_unordered(usize::MAX);
        let streams = outcomes.filter_map(|outcome| std::future::ready(outcome.ok().filter(Result::is_ok)));
        router.serve_with_incoming_shutdown(streams, drain).await.map_err(build_server_error)
    })
}

fn build_server_error(cause: impl std::fmt::Display) -> Error {
    error!(Io, "cannot serve Flight SQL: {cause}")
}

/// The message starts with the SQLSTATE, which gRPC has no field for.
fn convert_error(error: Error) -> Status {
    let sqlstate = error.kind.get_sqlstate();
    let code = match (error.kind, &sqlstate[..2]) {
        (ErrorKind::Cancelled, _) => Code::Cancelled,
        (ErrorKind::PermissionDenied, _) => Code::PermissionDenied,
        (ErrorKind::UndefinedTable | ErrorKind::UndefinedObject, _) => Code::NotFound,
        (ErrorKind::DataCorrupted, _) => Code::DataLoss,
        (_, "28") => Code::Unauthenticated,
        (_, "0A") => Code::Unimplemented,
        (_, "53") => Code::ResourceExhausted,
        (_, "40") => Code::Aborted,
        (_, "08" | "57" | "58") => Code::Unavailable,
        (_, "XX") => Code::Internal,
        _ => Code::InvalidArgument,
    };
    let message = &error.message[..error.message.floor_char_boundary(MAX_ERROR_BYTES)];
    Status::new(code, format!("{sqlstate}: {message}"))
}
