//! The options of a coordinator.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use plimsoll_coordinator::QueueLimits;
use plimsoll_link::LinkConfig;
use plimsoll_protocol::{Result, bail};
use plimsoll_session::ServiceConfig;

use crate::StoreConfig;

const DEFAULT_SQL_PORT: u16 = 5433;

#[derive(Clone, Debug, clap::Args)]
pub struct CoordinatorConfig {
    /// Address to listen on. Any but loopback needs --admin-password-file, and TLS or --allow-plaintext
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    pub listen: IpAddr,

    /// Port of the PostgreSQL protocol
    #[arg(long, default_value_t = DEFAULT_SQL_PORT)]
    pub port: u16,

    /// Port to which workers connect [default: 7433, or any free port if --port is not 5433]
    #[arg(long, value_name = "PORT")]
    pub control_port: Option<u16>,

    /// Port of the web page and metrics [default: 8433, or any free port if --port is not 5433]
    #[arg(long, value_name = "PORT")]
    pub http_port: Option<u16>,

    /// Port of Arrow Flight SQL [default: 9433, or any free port if --port is not 5433]
    #[arg(long, value_name = "PORT")]
    pub flight_port: Option<u16>,

    #[command(flatten)]
    pub store: StoreConfig,

    /// Workers that must register before clients are served
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub min_workers: usize,

    /// Limit on concurrent PostgreSQL sessions, and separately on Flight SQL connections and requests
    #[arg(long, value_name = "COUNT", default_value_t = 2000)]
    pub max_connections: u16,

    /// How long running statements may continue after SIGTERM
    #[arg(long, value_name = "DURATION", default_value = "30s")]
    pub shutdown_timeout: humantime::Duration,

    /// PEM certificate chain for clients, which must then use TLS
    #[arg(long, value_name = "FILE")]
    pub tls_certificate: Option<PathBuf>,

    /// PEM private key of --tls-certificate
    #[arg(long, value_name = "FILE")]
    pub tls_key: Option<PathBuf>,

    /// How long an absent worker keeps its buckets. A shorter time only copies more cached rows, so it is for tests
    #[arg(long, hide = true, value_name = "DURATION", default_value = "60s")]
    pub node_absence_timeout: humantime::Duration,

    #[command(flatten)]
    pub service: ServiceConfig,

    #[command(flatten)]
    pub limits: QueueLimits,

    #[command(flatten)]
    pub link: LinkConfig,
}

#[derive(Clone, Copy)]
pub enum Endpoint {
    Sql,
    Control,
    Http,
    Flight,
}

impl CoordinatorConfig {
    /// Only the coordinator on the default SQL port has fixed default ports, so that local ones never collide.
    pub fn get_address(&self, endpoint: Endpoint) -> SocketAddr {
        let (port, default_port) = match endpoint {
            Endpoint::Sql => (Some(self.port), DEFAULT_SQL_PORT),
            Endpoint::Control => (self.control_port, 7433),
            Endpoint::Http => (self.http_port, 8433),
            Endpoint::Flight => (self.flight_port, 9433),
        };
        SocketAddr::new(
            self.listen,
            port.unwrap_or(if self.port == DEFAULT_SQL_PORT { default_port } else { 0 }),
        )
    }

    pub(crate) fn is_tls_required(&self) -> bool {
        (self.tls_certificate.is_some() || !self.listen.is_loopback()) && !self.link.allow_plaintext
    }

    /// clap's `requires` ignores the values of the configuration file, which are defaults to it.
    pub(crate) fn check_required_options(&self) -> Result<()> {
        let certificate = ("--tls-certificate", self.tls_certificate.is_some());
        let key = ("--tls-key", self.tls_key.is_some());
        let properties = ("--iceberg-properties-file", self.service.iceberg_properties_file.is_some());
        let catalog = ("--iceberg-catalog", self.service.iceberg_catalog.is_some());
        for pair in [(certificate, key), (key, certificate), (properties, catalog)] {
            if let ((option, true), (required_option, false)) = pair {
                bail!(InvalidArgument, "{option} needs {required_option}");
            }
        }
        Ok(())
    }

    pub(crate) fn check_security(&self) -> Result<()> {
        let listen = self.listen;
        if !listen.is_loopback() && self.service.admin_password_file.is_none() {
            bail!(InvalidArgument, "--listen {listen} is not loopback, so it needs --admin-password-file");
        }
        if self.is_tls_required() && self.tls_certificate.is_none() {
            bail!(
                InvalidArgument,
                "--listen {listen} is not loopback, so it needs --tls-certificate or --allow-plaintext"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};

    use super::*;

    fn parse_config(arguments: &str) -> CoordinatorConfig {
        let command = CoordinatorConfig::augment_args(clap::Command::new("coordinator").no_binary_name(true));
        CoordinatorConfig::from_arg_matches(&command.get_matches_from(arguments.split_whitespace())).unwrap()
    }

    #[test]
    fn listening_off_loopback_needs_a_password_and_a_choice_about_tls() {
        let check = |arguments| parse_config(&format!("--listen 0.0.0.0 {arguments}")).check_security();
        assert!(check("--allow-plaintext").unwrap_err().message.contains("--admin-password-file"));
        assert!(check("--admin-password-file p").unwrap_err().message.contains("--tls-certificate"));
        check("--admin-password-file p --allow-plaintext").unwrap();
        check("--admin-password-file p --tls-certificate c --tls-key k").unwrap();
    }

    #[test]
    fn only_the_default_sql_port_has_fixed_neighbours() {
        let get_port = |arguments| parse_config(arguments).get_address(Endpoint::Control).port();
        assert_eq!(["", "--port 5434", "--port 5434 --control-port 9"].map(get_port), [7433, 0, 9]);
    }
}
