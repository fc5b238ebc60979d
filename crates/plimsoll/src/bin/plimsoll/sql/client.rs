//! A PostgreSQL connection that shows a query's progress and reads its figures from `system.queries`.

use std::future::poll_fn;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use bytesize::ByteSize;
use futures::TryStreamExt;
use indicatif::ProgressBar;
use tokio::sync::watch;
use tokio_postgres::config::SslMode;
use tokio_postgres::{AsyncMessage, SimpleQueryMessage, SimpleQueryRow};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use super::output::ResultWriter;
use crate::progress::create_progress_bar;

const QUERY_ID_PREFIX: &str = "query id: ";
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PROGRESS_STEP_COUNT: u64 = 1_000;

#[derive(clap::Args)]
pub struct ConnectionConfig {
    /// The coordinator's host
    #[arg(long, default_value = "127.0.0.1")]
    pub host: String,
    /// The coordinator's PostgreSQL port
    #[arg(long, short, value_name = "N", default_value_t = 5433)]
    pub port: u16,
    /// The user's name. The password is read from PGPASSWORD
    #[arg(long, short = 'U', value_name = "NAME", default_value = "analyst")]
    pub user: String,
    /// Requires TLS, and trusts the PEM certificates in this file
    #[arg(long, value_name = "FILE")]
    pub tls_ca: Option<PathBuf>,
}

impl ConnectionConfig {
    fn load_tls_connector(&self) -> Result<MakeRustlsConnect> {
        let mut roots = RootCertStore::empty();
        if let Some(path) = &self.tls_ca {
            let certificates =
                CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
            roots.add_parsable_certificates(
                certificates.with_context(|| format!("cannot read {}", path.display()))?,
            );
        }
        let builder = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
        let builder = builder.with_safe_default_protocol_versions()?.with_root_certificates(roots);
        Ok(MakeRustlsConnect::new(builder.with_no_client_auth()))
    }
}

pub struct Client {
    connection: tokio_postgres::Client,
    /// Reads `system.queries` while `connection` is busy.
    monitor: tokio_postgres::Client,
    query_id: watch::Receiver<Option<String>>,
    tls: MakeRustlsConnect,
}

impl Client {
    pub async fn connect(config: &ConnectionConfig) -> Result<Self> {
        let (query_id_sender, query_id) = watch::channel(None);
        let tls = config.load_tls_connector()?;
        let connection =
            open_connection(config, &tls, move |notice| match notice.strip_prefix(QUERY_ID_PREFIX) {
                Some(id) => _ = query_id_sender.send(Some(id.to_owned())),
                None => eprintln!("NOTICE: {notice}"),
            });
        let (connection, monitor) = tokio::try_join!(connection, open_connection(config, &tls, |_| ()))?;
        Ok(Self { connection, monitor, query_id, tls })
    }

    /// Writes the result of `sql` to `writer`, and returns a line that summarizes it. Ctrl-C cancels the query.
    pub async fn execute(&mut self, sql: &str, mut writer: Box<dyn ResultWriter + '_>) -> Result<String> {
        if writer.needs_types() {
            writer.set_types(self.connection.prepare(sql).await.map_err(describe_error)?.columns());
        }
        self.query_id.mark_unchanged();
        let (start, progress) = (Instant::now(), create_progress_bar("Running"));
        let row_count = tokio::select! {
            result = self.receive_rows(sql, writer.as_mut(), &progress) => result?,
            error = self.cancel_on_interrupt() => return Err(error),
            error = self.show_progress(&progress) => return Err(error),
        };
        let seconds = start.elapsed().as_secs_f64();
        progress.finish_and_clear();
        writer.finish()?;
        let mut summary =
            format!("{row_count} row{} in {seconds:.3} s", if row_count == 1 { "" } else { "s" });
        if let Some(row) = self.fetch_query_row("peak_memory_bytes, spilled_bytes").await? {
            let (peak_memory, spilled) = (parse_size(&row, 0)?, parse_size(&row, 1)?);
            summary += &format!(", peak memory {peak_memory}, spilled {spilled}");
        }
        Ok(summary)
    }

    pub async fn fetch_rows(&self, sql: &str) -> Result<Vec<SimpleQueryRow>> {
        let messages = self.monitor.simple_query(sql).await.map_err(describe_error)?.into_iter();
        let rows = messages.filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some(row),
            _ => None,
        });
        Ok(rows.collect())
    }

    async fn receive_rows(
        &self,
        sql: &str,
        writer: &mut dyn ResultWriter,
        progress: &ProgressBar,
    ) -> Result<u64> {
        let mut messages = pin!(self.connection.simple_query_raw(sql).await.map_err(describe_error)?);
        let mut row_count = 0;
        while let Some(message) = messages.try_next().await.map_err(describe_error)? {
            match message {
                SimpleQueryMessage::RowDescription(columns) => {
                    progress.finish_and_clear();
                    writer.write_header(&columns.iter().map(|column| column.name()).collect::<Vec<_>>())?;
                }
                SimpleQueryMessage::Row(row) => {
                    writer.write_row(&(0..row.len()).map(|index| row.get(index)).collect::<Vec<_>>())?;
                }
                SimpleQueryMessage::CommandComplete(count) => row_count = count,
                _ => {}
            }
        }
        Ok(row_count)
    }

    /// Returns only if Ctrl-C cannot be passed on.
    async fn cancel_on_interrupt(&self) -> anyhow::Error {
        loop {
            if let Err(error) = tokio::signal::ctrl_c().await {
                return error.into();
            }
            if let Err(error) = self.connection.cancel_token().cancel_query(self.tls.clone()).await {
                return describe_error(error).context("cannot cancel the query");
            }
        }
    }

    /// Returns only if the progress cannot be read.
    async fn show_progress(&self, progress: &ProgressBar) -> anyhow::Error {
        progress.set_length(PROGRESS_STEP_COUNT);
        while !progress.is_hidden() && !progress.is_finished() {
            tokio::time::sleep(POLL_INTERVAL).await;
            match self.fetch_query_row("state, progress").await {
                Ok(Some(row)) if !progress.is_finished() => {
                    let fraction = row.get(1).and_then(|text| text.parse().ok()).unwrap_or(0.0);
                    progress.set_position((fraction * PROGRESS_STEP_COUNT as f64) as u64);
                    progress.set_message(if row.get(0) == Some("queued") { "Queued" } else { "Running" });
                }
                Ok(_) => {}
                Err(error) => return error,
            }
        }
        std::future::pending().await
    }

    /// Returns `columns` of the current statement's row in `system.queries`, if it has one.
    async fn fetch_query_row(&self, columns: &str) -> Result<Option<SimpleQueryRow>> {
        let query_id = self.query_id.has_changed().unwrap_or(false).then(|| self.query_id.borrow().clone());
        let Some(query_id) = query_id.flatten() else { return Ok(None) };
        let literal = query_id.replace('\'', "''");
        let sql = format!("SELECT {columns} FROM system.queries WHERE query_id = '{literal}'");
        Ok(self.fetch_rows(&sql).await?.pop())
    }
}

pub fn parse_size(row: &SimpleQueryRow, column_index: usize) -> Result<ByteSize> {
    Ok(ByteSize(row.get(column_index).unwrap_or("0").parse()?))
}

async fn open_connection(
    config: &ConnectionConfig,
    tls: &MakeRustlsConnect,
    handle_notice: impl Fn(&str) + Send + 'static,
) -> Result<tokio_postgres::Client> {
    let mut options = tokio_postgres::Config::new();
    options.host(&config.host).port(config.port).user(&config.user).connect_timeout(Duration::from_secs(10));
    options.ssl_mode(if config.tls_ca.is_some() { SslMode::Require } else { SslMode::Disable });
    if let Ok(password) = std::env::var("PGPASSWORD") {
        options.password(password);
    }
    let (client, mut connection) = (options.connect(tls.clone()).await.map_err(describe_error))
        .with_context(|| format!("cannot connect to the coordinator at {}:{}", config.host, config.port))?;
    tokio::spawn(async move {
        while let Some(Ok(message)) = poll_fn(|context| connection.poll_message(context)).await {
            if let AsyncMessage::Notice(notice) = message {
                handle_notice(notice.message());
            }
        }
    });
    Ok(client)
}

fn describe_error(error: tokio_postgres::Error) -> anyhow::Error {
    match error.as_db_error() {
        Some(cause) => anyhow!("{} (SQLSTATE {})", cause.message(), cause.code().code()),
        None => error.into(),
    }
}
