//! Arrow Flight SQL.
//!
//! `GetFlightInfo` runs a statement and returns a ticket. The ticket of a query that ran on the cluster is a
//! statement that reads its saved result, so it can be redeemed again, and on any coordinator. Other tickets
//! hold their rows. Prepared statements and tickets are self-contained: the server keeps only logins.

mod authentication;
mod encoding;
mod metadata;
mod service;
mod statements;

use std::sync::Arc;

use arrow_flight::flight_service_server::FlightServiceServer;
use plimsoll_protocol::{Error, ErrorKind, Result, error};
use plimsoll_session::Service;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Identity, Server, ServerTlsConfig};
use tonic::{Code, Status};

use self::authentication::Logins;
use crate::CoordinatorConfig;

const KEEPALIVE_INTERVAL: std::time::Duration = std::time::Duration::from_secs(15);

struct FlightServer {
    service: Arc<Service>,
    logins: Logins,
}

/// Returns the future that serves clients until `draining` fires and their requests have ended.
pub fn build_server(
    service: Arc<Service>,
    config: &CoordinatorConfig,
    listener: TcpListener,
    draining: CancellationToken,
) -> Result<impl Future<Output = Result<()>> + use<>> {
    let mut builder = Server::builder().http2_keepalive_interval(Some(KEEPALIVE_INTERVAL));
    if let Some((certificate, key)) = config.tls_certificate.as_ref().zip(config.tls_key.as_ref()) {
        let read_file = |path| std::fs::read(path).map_err(build_server_error);
        let identity = Identity::from_pem(read_file(certificate)?, read_file(key)?);
        builder =
            builder.tls_config(ServerTlsConfig::new().identity(identity)).map_err(build_server_error)?;
    }
    let router =
        builder.add_service(FlightServiceServer::new(FlightServer { service, logins: Logins::default() }));
    let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
    Ok(async {
        router
            .serve_with_incoming_shutdown(incoming, draining.cancelled_owned())
            .await
            .map_err(build_server_error)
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
    Status::new(code, format!("{sqlstate}: {error}"))
}
