//! The message loop of one session, and the simple query protocol.

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures::FutureExt;
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::response::{self, EmptyQueryResponse, ReadyForQuery};
use pgwire::messages::startup::ParameterStatus;
use plimsoll_budget::Charge;
use plimsoll_pgformat::Parameter;
use plimsoll_protocol::{Error, ErrorKind, Result, bail, error};
use plimsoll_session::{
    Client, Interrupt, Notice, Response, Session, Statement, TransactionScope, TransactionStatus,
    run_with_observer,
};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::copy_input::forward_copy_input;
use super::delivery::Description;
use super::extended::PreparedStatement;
use super::portals::{Portal, PortalState};
use super::startup::Login;
use super::wire::{CLEANUP_TIMEOUT, Reader, RefusedMessage, Writer};
use super::{Registration, build_shutdown_error};

pub(super) struct Connection {
    pub registration: Registration,
    pub reader: Reader,
    pub writer: Writer,
    pub session: Session,
    notices: mpsc::UnboundedReceiver<Notice>,
    /// The unnamed statement and portal have empty names. Cursors are portals.
    pub statements: HashMap<String, PreparedStatement>,
    pub portals: HashMap<String, Portal>,
    /// Covers all messages of the current statement, from its parsing to its last row.
    pub interrupt: Interrupt,
    reported_settings: HashMap<&'static str, String>,
    phase: Phase,
    /// When a request first found the session idle during a shutdown. From then on it may only clean up, briefly.
    closing_time: Option<Instant>,
    /// Whether the client sent the current request before it had the reply to the previous one.
    is_pipelined: bool,
    /// Whether the latest statements only reset the session, as a pool does last.
    is_reset: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Idle,
    /// Extended-protocol messages have arrived, and their `Sync` has not.
    Unsynchronized,
    /// The last of them was a `Flush`.
    Flushed,
    /// One of them failed, so the rest are discarded.
    Failed,
}

fn is_fatal(error: &Error) -> bool {
    use ErrorKind::*;
    matches!(error.kind, Shutdown | InvalidAuthorization)
}

fn build_disconnection_error() -> Error {
    error!(Cancelled, "canceling statement because the client disconnected")
}

/// Drops `work` on an interrupt, or if the client disconnects.
pub async fn run_while_connected<T>(
    reader: &mut Reader,
    interrupt: &Interrupt,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    tokio::select! {
        biased;
        result = interrupt.run(work) => result,
        () = reader.wait_for_disconnection() => Err(build_disconnection_error()),
    }
}

impl Connection {
    pub fn new(login: Login, client: Client, reader: Reader, writer: Writer) -> Self {
        let Login { registration, identity, settings, database_name } = login;
        let (mut session, notices) = Session::new(registration.server.service.clone(), identity, settings);
        (session.backend_pid, session.client) = (registration.backend_pid, Some(client));
        session.database_name = database_name.unwrap_or(session.database_name);
        let (statements, portals, reported_settings) = Default::default();
        Self {
            registration,
            reader,
            writer,
            session,
            notices,
            statements,
            portals,
            interrupt: Interrupt::default(),
            reported_settings,
            phase: Phase::Idle,
            closing_time: None,
            is_pipelined: false,
            is_reset: false,
        }
    }

    pub async fn run(mut self) {
        let outcome = self.serve_requests().await;
        self.portals.clear();
        let is_shutdown = outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Shutdown);
        self.writer.close(outcome).await;
        // This client may be about to send more, which a closed socket would answer with a reset.
        if is_shutdown && (self.is_reset || self.closing_time.is_some()) {
            self.reader.discard_input().await;
        }
    }

    async fn serve_requests(&mut self) -> Result<()> {
        self.send_ready().await?;
        let mut request_guard = None;
        loop {
            // A buffered request may depend on the statement that the disconnection has cancelled.
            if self.phase == Phase::Idle && self.reader.is_disconnected {
                return Ok(());
            }
            let is_outside_transaction = self.portals.is_empty()
                && self.session.get_transaction_status() == TransactionStatus::Idle
                && !self.session.has_uncommitted_statements();
            let is_idle = self.phase == Phase::Idle && is_outside_transaction;
            // asyncpg ends a preparation with `Flush`, and sends the `Sync` only with its next statement.
            let is_only_prepared = self.phase == Phase::Flushed && is_outside_transaction;
            let is_waiting = !self.reader.has_buffered_message();
            // A client that has all its replies runs no statement, so a cancellation during this wait has no target.
            let is_paused = self.phase == Phase::Flushed && is_waiting && self.interrupt.check().is_ok();
            if self.phase == Phase::Idle || is_paused {
                request_guard = None;
            }
            // A driver would report an error before its `Sync` or its cleanup as the failure of the committed statement.
            let is_confirming = self.closing_time.is_some()
                || self.interrupt.has_begun_commit() && (is_idle || self.phase != Phase::Idle);
            let server = &self.registration.server;
            // Every reply has been sent, so a commit is confirmed even if the `Sync` never comes.
            let is_flushed = matches!(self.phase, Phase::Flushed | Phase::Failed);
            let shutdown_stage =
                if is_idle || is_only_prepared { &server.draining } else { &server.terminating };
            let idle_shutdown = async {
                shutdown_stage.cancelled().await;
                if !(is_idle && self.is_reset) {
                    self.writer.wait_for_cleanup_timeout().await;
                }
            };
            let request = tokio::select! {
                biased;
                () = server.terminating.cancelled(), if !is_confirming => return Err(build_shutdown_error()),
                request = self.reader.read_request() => request?,
                () = idle_shutdown, if is_idle || is_flushed => return Err(build_shutdown_error()),
            };
            if is_idle && server.draining.is_cancelled() {
                self.is_pipelined = !is_waiting;
                if self.closing_time.get_or_insert_with(Instant::now).elapsed() > CLEANUP_TIMEOUT {
                    return Err(build_shutdown_error());
                }
            }
            // A cancellation lasts until the request's `Sync`, but the timeout excludes waits for the client.
            let timeout = self.session.refresh_statement_timeout();
            if self.phase == Phase::Idle || is_paused {
                self.interrupt = self.registration.start_request(timeout);
            } else if is_waiting {
                self.interrupt = self.interrupt.derive_next(timeout);
            }
            if request_guard.is_none()
                && self.closing_time.is_none()
                && !matches!(request, Ok(Request::Terminate(_)))
            {
                request_guard = Some(server.cancellation_port.register_request().await);
            }
            let request = match request {
                Ok(request) => request,
                Err(refused) => {
                    self.report_refusal(refused).await?;
                    continue;
                }
            };
            match request {
                Request::Terminate(_) => return Ok(()),
                Request::Sync(_) => self.send_ready().await?,
                _ if self.phase == Phase::Failed => {}
                // A client may end its data before it learns that `COPY FROM STDIN` has failed.
                Request::CopyDone(_) | Request::CopyFail(_) => {}
                Request::Flush(_) => {
                    if self.phase == Phase::Unsynchronized {
                        self.phase = Phase::Flushed;
                    }
                    self.writer.flush().await?;
                }
                Request::Query(_) => {
                    self.handle_request(request).await?;
                    self.send_ready().await?;
                }
                _ if request.is_extended_query() => {
                    self.phase = Phase::Unsynchronized;
                    self.session.begin_transaction(TransactionScope::Pipeline);
                    self.handle_request(request).await?;
                }
                _ => bail!(ProtocolViolation, "unexpected message type"),
            }
        }
    }

    /// Reports a failure to the client, and fails only if the connection must end.
    async fn handle_request(&mut self, request: Request) -> Result<()> {
        let handling = async {
            match request {
                Request::Query(query) => self.run_simple_query(&query.query).await,
                other => self.handle_extended_request(other).await,
            }
        };
        let outcome = AssertUnwindSafe(handling).catch_unwind().await;
        match outcome
            .unwrap_or_else(|_| Err(error!(Internal, "internal error; the coordinator's log has details")))
        {
            Err(error) if !is_fatal(&error) => self.report_error(&error).await,
            // A client may send any number of requests before a `Sync`.
            outcome => outcome.and(self.writer.flush_if_full().await),
        }
    }

    async fn report_error(&mut self, error: &Error) -> Result<()> {
        self.phase = Phase::Failed;
        self.session.fail_transaction();
        self.writer.queue_error("ERROR", error)?;
        self.writer.flush().await
    }

    async fn report_refusal(&mut self, refused: RefusedMessage) -> Result<()> {
        if self.phase == Phase::Failed {
            return Ok(());
        }
        self.report_error(&refused.error).await?;
        if refused.is_simple_query { self.send_ready().await } else { Ok(()) }
    }

    pub async fn parse_statements(&mut self, sql: &str) -> Result<(Vec<Statement>, Charge)> {
        run_while_connected(&mut self.reader, &self.interrupt, self.session.parse_statements(sql)).await
    }

    /// Ends an idle session of a coordinator that is shutting down, unless `statements` only clean up after earlier
    /// ones. An empty request is a health check, which must fail.
    pub async fn admit_statements(&mut self, statements: &[&Statement]) -> Result<()> {
        let is_cleanup = !statements.is_empty() && statements.iter().all(|statement| statement.is_cleanup());
        self.is_reset = is_cleanup && statements.last().is_some_and(|statement| statement.is_reset());
        if self.closing_time.is_none() || is_cleanup {
            return Ok(());
        }
        // The client must be able to read its earlier replies before the end of the connection.
        if self.is_pipelined || self.writer.has_pending_output() {
            self.writer.wait_for_cleanup_timeout().await;
        }
        Err(build_shutdown_error())
    }

    async fn run_simple_query(&mut self, sql: &str) -> Result<()> {
        self.statements.remove("");
        let (statements, _charge) = self.parse_statements(sql).await?;
        self.admit_statements(&Vec::from_iter(&statements)).await?;
        self.close_portal("").await;
        if statements.is_empty() {
            self.writer.queue_message(EmptyQueryResponse::new())?;
        }
        let statement_count = statements.len();
        for (statement, position) in statements.into_iter().zip(1..) {
            if statement_count > 1 {
                self.session.begin_transaction(TransactionScope::Message);
            } else if statement.has_returning_clause() {
                self.session.begin_transaction(TransactionScope::Pipeline);
            }
            let state = PortalState::Bound { statement: Some(Arc::new(statement)), parameters: Vec::new() };
            self.portals.insert(String::new(), Portal::new(state, Vec::new()));
            let tag = self.execute_portal("", None, Description::RowsOnly).await?;
            // As in PostgreSQL, the last tag confirms the commit of the whole message.
            if position == statement_count {
                self.session.end_implicit_transaction(&self.interrupt).await?;
            }
            self.queue_tag(tag)?;
            self.writer.flush_if_full().await?;
        }
        self.portals.remove("");
        Ok(())
    }

    /// Runs a statement, while forwarding its notices and watching for the client's disconnection.
    pub async fn run_statement(
        &mut self,
        statement: &Statement,
        parameters: &[Parameter],
        interrupt: &Interrupt,
    ) -> Result<Response> {
        let Self { session, reader, writer, notices, .. } = self;
        if reader.is_sync_next() {
            session.prepare_last_statement(statement, interrupt).await?;
        }
        let are_notices_enabled = session.get_settings().are_notices_enabled();
        let queue_notice = |writer: &mut Writer, notice| match notice {
            Notice::QueryStarted(_) | Notice::Information(_) if !are_notices_enabled => Ok(()),
            // Its statement has already failed.
            Notice::CopyStarted(_) => Ok(()),
            Notice::Information(message) => writer.queue_notice("NOTICE", "00000", message),
            Notice::QueryStarted(query_id) => {
                writer.queue_notice("NOTICE", "00000", &format!("query id: {query_id}"))
            }
            Notice::Warning(message) => writer.queue_notice("WARNING", "01000", message),
        };
        let observe_client = async {
            loop {
                let notice = tokio::select! {
                    Some(notice) = notices.recv() => notice,
                    () = reader.wait_for_disconnection() => break,
                };
                if let Notice::CopyStarted(request) = &notice {
                    if let Err(error) = forward_copy_input(reader, writer, request).await {
                        return interrupt.trigger(error);
                    }
                } else if queue_notice(writer, notice).is_err() || writer.flush().await.is_err() {
                    break;
                }
            }
            interrupt.trigger(build_disconnection_error());
        };
        let response =
            run_with_observer(session.execute(statement, parameters, interrupt), observe_client).await;
        while let Ok(notice) = notices.try_recv() {
            queue_notice(writer, notice)?;
        }
        response
    }

    async fn send_ready(&mut self) -> Result<()> {
        match self.session.end_implicit_transaction(&self.interrupt).await {
            Err(error) if !is_fatal(&error) => self.writer.queue_error("ERROR", &error)?,
            outcome => outcome?,
        }
        for (name, value) in self.session.get_settings().list_reported_entries() {
            if self.reported_settings.get(name).is_none_or(|reported| reported != value) {
                self.reported_settings.insert(name, value.into());
                self.writer.queue_message(ParameterStatus::new(name.into(), value.into()))?;
            }
        }
        self.close_expired_portals().await;
        self.phase = Phase::Idle;
        self.writer.queue_message(ReadyForQuery::new(match self.session.get_transaction_status() {
            TransactionStatus::Idle => response::TransactionStatus::Idle,
            TransactionStatus::Open => response::TransactionStatus::Transaction,
            TransactionStatus::Failed => response::TransactionStatus::Error,
        }))?;
        self.writer.flush().await
    }
}
