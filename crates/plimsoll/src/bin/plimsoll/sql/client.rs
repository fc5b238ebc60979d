//! Runs statements, shows their progress, and reads their figures from `system.queries`.

use std::convert::Infallible;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use futures::{FutureExt, TryStreamExt};
use indicatif::ProgressBar;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::watch;
use tokio_postgres::{SimpleQueryMessage, SimpleQueryRow};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::connection::{ConnectionConfig, ServerError, describe_error, open_connection};
use super::output::ResultWriter;
use super::statement_kind::{StatementKind, changes_session_state, classify_statement};
use crate::progress::create_progress_bar;

const QUERY_ID_PREFIX: &str = "query id: ";
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PROGRESS_STEP_COUNT: u64 = 1_000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum TransactionState {
    Idle,
    Open,
    Failed,
    /// The transaction belonged to a previous connection or failed to begin, and the user has not ended it yet.
    Lost,
}

/// Remembers a Ctrl-C that arrives at any time after its creation.
pub struct InterruptListener {
    signal: Signal,
    is_received: bool,
}

impl InterruptListener {
    pub fn new() -> Result<Self> {
        Ok(Self { signal: signal(SignalKind::interrupt())?, is_received: false })
    }

    pub fn is_received(&mut self) -> bool {
        tokio::task::unconstrained(self.wait_for_signal()).now_or_never().is_some()
    }

    async fn wait_for_signal(&mut self) {
        if !self.is_received {
            self.signal.recv().await;
            self.is_received = true;
        }
    }
}

pub struct Client {
    connection: tokio_postgres::Client,
    /// Reads `system.queries` while `connection` is busy.
    monitor: tokio_postgres::Client,
    query_id: watch::Receiver<Option<String>>,
    tls: MakeRustlsConnect,
    transaction_state: TransactionState,
    /// Whether the session has settings or temporary relations that a new one would lack.
    has_session_state: bool,
    /// Whether a previous session had such state, and no statement has yet failed for its loss.
    has_lost_session_state: bool,
    /// Whether `connection` may still run a statement that could not be cancelled.
    is_abandoned: bool,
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
        Ok(Self {
            connection,
            monitor,
            query_id,
            tls,
            transaction_state: TransactionState::Idle,
            has_session_state: false,
            has_lost_session_state: false,
            is_abandoned: false,
        })
    }

    /// Starts a new session if the current one has ended.
    pub async fn reconnect_if_closed(&mut self, config: &ConnectionConfig) -> Result<()> {
        if !self.connection.is_closed() && !self.is_abandoned {
            return Ok(());
        }
        let previous = std::mem::replace(self, Self::connect(config).await?);
        eprintln!("The connection was lost. This is a new session, with default settings.");
        if previous.transaction_state != TransactionState::Idle {
            self.transaction_state = TransactionState::Lost;
        }
        self.has_lost_session_state = previous.has_session_state || previous.has_lost_session_state;
        Ok(())
    }

    /// If failed `statements` were to leave a transaction open and did not, refuses the rest of that block.
    pub fn record_failed_input(&mut self, statements: &[&str]) {
        use StatementKind::{Begin, Commit, Rollback};
        let mut kinds = statements.iter().map(|sql| classify_statement(sql));
        if self.transaction_state == TransactionState::Idle
            && kinds.rfind(|kind| matches!(kind, Begin | Commit | Rollback)) == Some(Begin)
        {
            self.transaction_state = TransactionState::Lost;
        }
    }

    /// Writes the result of `sql` to `writer`, and returns a line that summarizes it. Ctrl-C cancels the query.
    pub async fn execute(
        &mut self,
        sql: &str,
        writer: Box<dyn ResultWriter + '_>,
        interrupt: &mut InterruptListener,
    ) -> Result<String> {
        use TransactionState::{Failed, Idle, Lost, Open};
        let (kind, previous_state) = (classify_statement(sql), self.transaction_state);
        let ends_transaction = matches!(kind, StatementKind::Commit | StatementKind::Rollback);
        ensure!(
            previous_state != Lost || ends_transaction,
            "the transaction lost its connection or failed to begin; statements are refused until ROLLBACK"
        );
        ensure!(
            ends_transaction || !std::mem::take(&mut self.has_lost_session_state),
            "the statement was not run, because the session's temporary relations and settings were lost"
        );
        ensure!(
            kind != StatementKind::CopyFromClient,
            "plimsoll sql cannot run COPY FROM STDIN; use psql's \\copy"
        );
        ensure!(
            kind != StatementKind::CopyToClient,
            "plimsoll sql cannot run COPY TO STDOUT; run its query with --format csv, or use psql"
        );
        let outcome = self.run_statement(sql, kind, writer, interrupt).await;
        // A statement can take effect although its output fails.
        let is_refused = outcome.as_ref().is_err_and(|error| error.is::<ServerError>());
        self.has_session_state |= !is_refused && changes_session_state(sql);
        self.transaction_state = match (kind, &outcome) {
            _ if ends_transaction => Idle,
            (StatementKind::Begin | StatementKind::RollbackToSavepoint, Ok(_)) => Open,
            _ if previous_state == Open && is_refused => Failed,
            _ => previous_state,
        };
        let summary = outcome?;
        ensure!(
            kind != StatementKind::Commit || matches!(previous_state, Idle | Open),
            "the transaction was rolled back, and nothing was committed"
        );
        Ok(summary)
    }

    async fn run_statement(
        &mut self,
        sql: &str,
        kind: StatementKind,
        mut writer: Box<dyn ResultWriter + '_>,
        interrupt: &mut InterruptListener,
    ) -> Result<String> {
        self.query_id.mark_unchanged();
        let (start, progress) = (Instant::now(), create_progress_bar("Running"));
        let row_count = tokio::select! {
            result = self.write_result(sql, kind, writer.as_mut(), &progress) => result?,
            error = self.cancel_on_interrupt(interrupt) => {
                self.is_abandoned = true;
                return Err(error);
            }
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

    /// Returns the row count.
    async fn write_result(
        &self,
        sql: &str,
        kind: StatementKind,
        writer: &mut dyn ResultWriter,
        progress: &ProgressBar,
    ) -> Result<u64> {
        if !writer.needs_types() {
            return self.receive_rows(sql, writer, progress).await;
        }
        // A query's types can change between its description and its execution. Those of a cursor cannot.
        let (mut sql, mut epilogue) = (sql.to_owned(), String::new());
        if kind == StatementKind::Query {
            let cursor = format!("result_{:x}", rand::random::<u64>());
            let declaration = format!("DECLARE {cursor} CURSOR WITH HOLD FOR {sql}");
            self.connection.batch_execute(&declaration).await.map_err(describe_error)?;
            (sql, epilogue) = (format!("FETCH ALL FROM {cursor}"), format!("; CLOSE {cursor}"));
        }
        writer.set_types(self.connection.prepare(&sql).await.map_err(describe_error)?.columns());
        self.receive_rows(&(sql + &epilogue), writer, progress).await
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
                SimpleQueryMessage::CommandComplete(count) => row_count += count,
                _ => {}
            }
        }
        Ok(row_count)
    }

    /// Returns only if Ctrl-C cannot be passed on. The request is repeated, since it can overtake its statement.
    async fn cancel_on_interrupt(&self, interrupt: &mut InterruptListener) -> anyhow::Error {
        interrupt.wait_for_signal().await;
        loop {
            if let Err(error) = self.connection.cancel_token().cancel_query(self.tls.clone()).await {
                return describe_error(error).context("cannot cancel the query");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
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
