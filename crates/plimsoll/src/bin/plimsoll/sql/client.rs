//! Runs statements, shows their progress, and reads their figures from `system.queries`.

use std::convert::Infallible;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;
use futures::TryStreamExt;
use indicatif::ProgressBar;
use tokio::sync::watch;
use tokio_postgres::{SimpleQueryMessage, SimpleQueryRow};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::connection::{ConnectionConfig, describe_error, open_connection};
use super::output::ResultWriter;
use crate::progress::create_progress_bar;

const QUERY_ID_PREFIX: &str = "query id: ";
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PROGRESS_STEP_COUNT: u64 = 1_000;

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

    /// Returns whether either connection has ended.
    pub fn is_closed(&self) -> bool {
        self.connection.is_closed() || self.monitor.is_closed()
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
            never = self.show_progress(&progress) => match never {},
        };
        let seconds = start.elapsed().as_secs_f64();
        progress.finish_and_clear();
        writer.finish()?;
        let mut summary =
            format!("{row_count} row{} in {seconds:.3} s", if row_count == 1 { "" } else { "s" });
        if let Some(row) = self.fetch_query_row("peak_memory_bytes, spilled_bytes").await {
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

    async fn show_progress(&self, progress: &ProgressBar) -> Infallible {
        progress.set_length(PROGRESS_STEP_COUNT);
        while !progress.is_hidden() && !progress.is_finished() {
            tokio::time::sleep(POLL_INTERVAL).await;
            if let Some(row) = self.fetch_query_row("state, progress").await
                && !progress.is_finished()
            {
                let fraction = row.get(1).and_then(|text| text.parse().ok()).unwrap_or(0.0);
                progress.set_position((fraction * PROGRESS_STEP_COUNT as f64) as u64);
                progress.set_message(if row.get(0) == Some("queued") { "Queued" } else { "Running" });
            }
        }
        std::future::pending().await
    }

    /// Returns `columns` of the current statement's row in `system.queries`, if it has one.
    ///
    /// A coordinator that shuts down closes the idle `monitor` first, which must not fail the statement.
    async fn fetch_query_row(&self, columns: &str) -> Option<SimpleQueryRow> {
        let query_id = self.query_id.has_changed().ok()?.then(|| self.query_id.borrow().clone())??;
        let literal = query_id.replace('\'', "''");
        let sql = format!("SELECT {columns} FROM system.queries WHERE query_id = '{literal}'");
        self.fetch_rows(&sql).await.ok()?.pop()
    }
}

pub fn parse_size(row: &SimpleQueryRow, column_index: usize) -> Result<ByteSize> {
    Ok(ByteSize(row.get(column_index).unwrap_or("0").parse()?))
}
