//! Portals and cursors. An open one reads a saved result, so it holds nothing on any worker.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::datatypes::SchemaRef;
use futures::future::join_all;
use pgwire::messages::copy::CopyDone;
use pgwire::messages::extendedquery::PortalSuspended;
use pgwire::messages::response::EmptyQueryResponse;
use plimsoll_budget::Charge;
use plimsoll_pgformat::Parameter;
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_session::{
    Command, ConnectionCommand, Interrupt, Response, RowStream, Statement, TransactionStatus,
};

use super::connection::{Connection, run_while_connected};
use super::delivery::Description;
use super::described_columns::DescribedColumns;

const MAX_PORTAL_COUNT: usize = 64;
/// The fraction of the sessions' pool that named statements and portals leave free, for running statements.
const NAMED_OBJECT_HEADROOM: f64 = 0.125;

pub(super) struct Portal {
    state: PortalState,
    format_codes: Vec<i16>,
    pub described_columns: DescribedColumns,
    /// Whether it outlives its transaction.
    is_held: bool,
    /// Whether it has a current row: it is neither before the first nor after the last.
    is_on_row: bool,
    pub charges: Vec<Arc<Charge>>,
}

pub(super) enum PortalState {
    /// An empty query has no statement.
    Bound {
        statement: Option<Arc<Statement>>,
        parameters: Vec<Parameter>,
    },
    Open {
        rows: RowStream,
        tag: Option<String>,
    },
}

impl Portal {
    pub fn new(state: PortalState, format_codes: Vec<i16>) -> Self {
        Self {
            state,
            format_codes,
            described_columns: DescribedColumns::default(),
            is_held: false,
            is_on_row: false,
            charges: Vec::new(),
        }
    }

    /// Ends the delivery of its rows. Unlike a drop, this waits until the store has the query's outcome.
    async fn close_rows(self) {
        if let PortalState::Open { mut rows, .. } = self.state {
            rows.skip_rows(None).await;
        }
    }
}

fn build_boolean_row(name: &str, value: bool) -> Result<RowStream> {
    let batch = RecordBatch::try_from_iter([(name, Arc::new(BooleanArray::from(vec![value])) as ArrayRef)])?;
    Ok(RowStream::from_batches(batch.schema(), vec![batch]))
}

fn build_missing_error(name: &str) -> Error {
    error!(UndefinedCursor, "cursor or portal \"{name}\" does not exist")
}

impl Connection {
    pub fn check_new_portal(&self, name: &str) -> Result<()> {
        if !name.is_empty() && self.portals.contains_key(name) {
            bail!(DuplicateCursor, "cursor or portal \"{name}\" already exists");
        }
        if !name.is_empty() && self.portals.len() >= MAX_PORTAL_COUNT {
            bail!(LimitExceeded, "a session may have at most {MAX_PORTAL_COUNT} cursors and portals");
        }
        Ok(())
    }

    /// Fails if the coordinator lacks the memory to keep a statement or portal with this name.
    pub fn check_headroom(&self, name: &str) -> Result<()> {
        if name.is_empty() { Ok(()) } else { self.session.account.check_headroom(NAMED_OBJECT_HEADROOM) }
    }

    /// Returns a portal for which the session is charged.
    pub fn create_portal(&self, name: &str, state: PortalState, format_codes: Vec<i16>) -> Result<Portal> {
        let parameters =
            if let PortalState::Bound { parameters, .. } = &state { &parameters[..] } else { &[] };
        let text_bytes: usize =
            parameters.iter().flat_map(|parameter| &parameter.text).map(String::capacity).sum();
        let byte_count = name.len() + size_of_val(&format_codes[..]) + size_of_val(parameters) + text_bytes;
        let charges = vec![Arc::new(self.session.account.charge_bytes(byte_count)?)];
        self.check_headroom(name).map(|()| Portal { charges, ..Portal::new(state, format_codes) })
    }

    /// Does nothing if no portal has this name.
    pub async fn close_portal(&mut self, name: &str) {
        if let Some(portal) = self.portals.remove(name) {
            portal.close_rows().await;
        }
    }

    pub async fn close_expired_portals(&mut self) {
        if self.session.get_transaction_status() == TransactionStatus::Idle {
            self.close_portals(|portal| !portal.is_held).await;
        }
    }

    async fn close_portals(&mut self, predicate: fn(&Portal) -> bool) {
        let mut closings = Vec::new();
        for (_, portal) in self.portals.extract_if(|_, portal| predicate(portal)) {
            closings.push(portal.close_rows());
        }
        join_all(closings).await;
    }

    /// Returns the columns that `statement` would return now.
    pub async fn describe_statement(
        &mut self,
        statement: Option<&Statement>,
        parameters: &[Parameter],
    ) -> Result<Option<SchemaRef>> {
        let Some(statement) = statement else { return Ok(None) };
        match &statement.command {
            Command::Connection(ConnectionCommand::Fetch { name, is_move: false, .. }) => {
                match self.portals.get(name).map(|portal| &portal.state) {
                    Some(PortalState::Open { rows, .. }) => Ok(Some(rows.schema.clone())),
                    _ => Ok(None),
                }
            }
            Command::CancelBackend { function_name, .. } => {
                Ok(Some(build_boolean_row(function_name, false)?.schema))
            }
            _ => {
                run_while_connected(
                    &mut self.reader,
                    &self.interrupt,
                    self.session.describe(statement, parameters),
                )
                .await
            }
        }
    }

    pub async fn describe_portal(&mut self, name: &str) -> Result<()> {
        let mut portal = self.take_portal(name)?;
        let schema = match &portal.state {
            PortalState::Open { rows, .. } => Some(rows.schema.clone()),
            PortalState::Bound { statement, parameters } => {
                self.describe_statement(statement.as_deref(), parameters).await?
            }
        };
        self.describe_columns(
            &mut portal.described_columns,
            Description::Always,
            schema.as_deref(),
            &portal.format_codes,
        )?;
        self.portals.insert(name.into(), portal);
        Ok(())
    }

    /// Returns the command tag, which the caller sends, unless the statement is empty or the portal is suspended.
    pub async fn execute_portal(
        &mut self,
        name: &str,
        row_limit: Option<u64>,
        description: Description,
    ) -> Result<Option<String>> {
        let tag = self.run_portal(name, row_limit, description).await?;
        self.interrupt = self.interrupt.derive_next(self.session.get_settings().get_statement_timeout());
        Ok(tag)
    }

    async fn run_portal(
        &mut self,
        name: &str,
        row_limit: Option<u64>,
        mut description: Description,
    ) -> Result<Option<String>> {
        let (mut portal, interrupt) = (self.take_portal(name)?, self.interrupt.clone());
        let is_insertion = matches!(
            &portal.state,
            PortalState::Bound { statement: Some(statement), .. } if statement.has_returning_clause()
        );
        let response = match portal.state {
            PortalState::Open { rows, tag } => {
                self.session.refresh_identity()?;
                self.session.check_transaction().map(|()| Response::Rows { rows, tag })?
            }
            PortalState::Bound { statement: None, .. } => {
                self.queue_description(description, None, &[])?;
                return self.writer.queue_message(EmptyQueryResponse::new()).map(|()| None);
            }
            PortalState::Bound { statement: Some(statement), parameters } => match &statement.command {
                &Command::CancelBackend { function_name, backend_pid } => {
                    let (identity, server) = (self.session.refresh_identity()?, &self.registration.server);
                    let is_cancelled = server.cancel_statement(backend_pid, |backend| {
                        identity.may_access_session(&backend.identity)
                    });
                    Response::Rows { rows: build_boolean_row(function_name, is_cancelled)?, tag: None }
                }
                Command::Connection(command) => {
                    self.session.check_transaction()?;
                    self.session.refresh_identity()?;
                    if let ConnectionCommand::Fetch { .. } = command {
                        let schema = self.describe_statement(Some(&statement), &[]).await?;
                        if schema.is_some() {
                            portal.described_columns.record_or_verify(description, schema.as_deref())?;
                        }
                    }
                    let output = (description, &portal.format_codes[..]);
                    return self
                        .run_connection_command(command, &parameters, output, &interrupt)
                        .await
                        .map(Some);
                }
                Command::Transaction(_) => {
                    let response = self.run_statement(&statement, &[], &interrupt).await?;
                    self.close_expired_portals().await;
                    response
                }
                Command::CopyFromClient { .. } => {
                    self.queue_description(
                        std::mem::replace(&mut description, Description::Omitted),
                        None,
                        &[],
                    )?;
                    self.run_statement(&statement, &[], &interrupt).await?
                }
                _ => self.run_statement(&statement, &parameters, &interrupt).await?,
            },
        };
        let (mut rows, tag) = match response {
            Response::Rows { rows, tag } => (rows, tag),
            Response::Done(tag) => {
                return self.queue_description(description, None, &[]).map(|()| Some(tag));
            }
            Response::Copy { rows, format } => {
                self.queue_description(description, None, &[])?;
                let guard = rows.begin_sending(&interrupt);
                let sending = async {
                    portal.described_columns.verify_copied_columns(&rows.schema)?;
                    self.send_copy(rows, format, &interrupt).await
                };
                let (row_count, trailer) = guard.finish(sending.await).await?;
                // Drivers take the end of a `COPY` for its success, and ADBC discards an error after the tag.
                if is_insertion && description != Description::RowsOnly {
                    self.commit_if_sync_follows(&interrupt).await?;
                }
                self.writer.queue_encoded(&trailer);
                self.writer.queue_message(CopyDone::new())?;
                return Ok(Some(format!("COPY {row_count}")));
            }
        };
        let guard = rows.begin_sending(&interrupt);
        let sending = async {
            self.describe_columns(
                &mut portal.described_columns,
                description,
                Some(&rows.schema),
                &portal.format_codes,
            )?;
            self.send_rows(&mut rows, row_limit, &portal.format_codes, &interrupt).await
        };
        let row_count = guard.finish(sending.await).await?;
        let (state, is_on_row) = (PortalState::Open { rows, tag: tag.clone() }, Some(row_count) == row_limit);
        self.portals.insert(name.into(), Portal { state, is_on_row, ..portal });
        match is_on_row {
            true => self.writer.queue_message(PortalSuspended::new()).map(|()| None),
            false => Ok(Some(tag.unwrap_or_else(|| format!("SELECT {row_count}")))),
        }
    }

    /// A client that awaits a reply has sent `Sync` or `Flush`, so the next message arrives without one.
    async fn commit_if_sync_follows(&mut self, interrupt: &Interrupt) -> Result<()> {
        if self.session.get_transaction_status() == TransactionStatus::Idle {
            interrupt.run(self.reader.wait_for_header()).await?;
            if self.reader.is_sync_next() {
                self.session.end_implicit_transaction(interrupt).await?;
            }
        }
        Ok(())
    }

    /// A portal is put back only after success, so one that failed can never resume with rows missing.
    fn take_portal(&mut self, name: &str) -> Result<Portal> {
        self.portals.remove(name).ok_or_else(|| build_missing_error(name))
    }

    /// Returns the command tag. `output` is the description and the format codes that the client asked for.
    async fn run_connection_command(
        &mut self,
        command: &ConnectionCommand,
        parameters: &[Parameter],
        output: (Description, &[i16]),
        interrupt: &Interrupt,
    ) -> Result<String> {
        let tag = match command {
            ConnectionCommand::Fetch { name, row_count, is_move } => {
                return self.fetch_rows(name, *row_count, *is_move, output, interrupt).await;
            }
            ConnectionCommand::Declare { name, statement, is_binary, is_held } => {
                if !is_held && self.session.get_transaction_status() == TransactionStatus::Idle {
                    bail!(NoActiveTransaction, "DECLARE CURSOR can only be used in transaction blocks");
                }
                self.check_new_portal(name)?;
                let Response::Rows { rows, tag } =
                    self.run_statement(statement, parameters, interrupt).await?
                else {
                    bail!(Internal, "the cursor's statement returned no rows");
                };
                let guard = rows.begin_sending(interrupt);
                let state = PortalState::Open { rows, tag };
                let portal =
                    guard.finish(self.create_portal(name, state, vec![i16::from(*is_binary)])).await?;
                self.portals.insert(name.clone(), Portal { is_held: *is_held, ..portal });
                "DECLARE CURSOR"
            }
            ConnectionCommand::Close(Some(name)) => {
                self.take_portal(name)?.close_rows().await;
                "CLOSE CURSOR"
            }
            ConnectionCommand::Deallocate(Some(name)) => self.take_statement(name).map(|_| "DEALLOCATE")?,
            ConnectionCommand::Close(None) => {
                self.close_portals(|_| true).await;
                "CLOSE CURSOR ALL"
            }
            ConnectionCommand::Deallocate(None) => {
                self.deallocate_named_statements();
                "DEALLOCATE ALL"
            }
            ConnectionCommand::DiscardAll => {
                self.session.discard_state()?;
                self.close_portals(|_| true).await;
                self.deallocate_named_statements();
                "DISCARD ALL"
            }
        };
        self.queue_description(output.0, None, &[]).map(|()| tag.into())
    }

    fn deallocate_named_statements(&mut self) {
        self.statements.retain(|name, _| name.is_empty());
    }

    async fn fetch_rows(
        &mut self,
        name: &str,
        row_limit: Option<u64>,
        is_move: bool,
        (description, requested_codes): (Description, &[i16]),
        interrupt: &Interrupt,
    ) -> Result<String> {
        let mut cursor = self.take_portal(name)?;
        let PortalState::Open { rows, .. } = &mut cursor.state else { return Err(build_missing_error(name)) };
        let codes = if description == Description::RowsOnly { &cursor.format_codes } else { requested_codes };
        self.queue_description(description, (!is_move).then_some(&rows.schema), codes)?;
        let row_count = if row_limit == Some(0) {
            // `MOVE 0` counts the current row.
            cursor.is_on_row.into()
        } else if is_move {
            rows.skip_rows(row_limit).await
        } else {
            let guard = rows.begin_sending(interrupt);
            guard.finish(self.send_rows(rows, row_limit, codes, interrupt).await).await?
        };
        cursor.is_on_row = row_limit.is_some_and(|row_limit| row_count >= row_limit.max(1));
        self.portals.insert(name.into(), cursor);
        Ok(format!("{} {row_count}", if is_move { "MOVE" } else { "FETCH" }))
    }
}
