//! Statements, from text to rows, for any client protocol.
//!
//! One [`Service`] is shared by all clients of a coordinator, and each client has a [`Session`].

mod access;
mod alteration;
mod audit;
mod binding;
mod cached_segments;
mod command;
mod comments;
mod compaction;
mod definition;
mod delivery;
mod delivery_status;
mod equality_deletes;
mod export;
mod export_name;
mod hidden_tables;
mod iceberg_schemas;
mod identity;
mod interrupt;
mod lake;
mod local;
mod locations;
mod maintenance;
mod managed_files;
mod managed_table;
mod memory;
mod migration;
mod namespace;
mod parameter_types;
mod parser;
mod pg_catalog;
mod plans;
mod query;
mod recursion;
mod relations;
mod repeatable_read;
mod resolver;
mod result_reads;
mod role_limits;
mod row_changes;
mod rows;
mod saved_result;
mod schemas;
mod search_path;
mod service;
mod setting_calls;
mod settings;
mod startup;
mod system_tables;
mod table_versions;
mod table_writes;
mod timeline;
mod tokens;
mod transaction;
mod uploads;
mod view_bindings;
mod view_columns;
mod widening;

use std::sync::Arc;
use std::time::SystemTime;

use arrow::datatypes::SchemaRef;
use parking_lot::Mutex;
use plimsoll_budget::{Account, Charge};
use plimsoll_pgformat::{Parameter, RowFormat};
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Result, bail};
use plimsoll_store::{CatalogTransaction, SchemaId};
use tokio::sync::mpsc;

pub use self::audit::Client;
use self::audit::SessionAudit;
pub use self::command::{Command, ConnectionCommand, Statement};
use self::command::{Insertion, TransactionCommand};
pub use self::delivery::Delivery;
pub use self::delivery_status::SendingGuard;
pub use self::identity::{Identity, LoginEntry, SCRAM_ITERATION_COUNT};
pub use self::interrupt::{Interrupt, run_with_observer};
pub use self::namespace::CATALOG_NAME;
pub use self::parameter_types::ParameterizedColumns;
pub use self::parser::spelling::mask_misread_text;
pub use self::relations::{RelationInfo, RelationPattern};
pub use self::rows::RowStream;
pub use self::service::{Service, ServiceConfig};
pub use self::settings::{SERVER_VERSION, Settings};
pub use self::startup::wait_for_storage;
use self::transaction::{ScopedSettings, Transaction};
pub use self::transaction::{TransactionScope, TransactionStatus};
use self::uploads::InsertBuffer;
pub use self::uploads::{CopyInput, CopyRequest};

/// What a session tells its client while a statement runs.
pub enum Notice {
    /// Comes before the query is planned.
    QueryStarted(QueryId),
    Information(&'static str),
    Warning(&'static str),
    /// Asks for the data of `COPY FROM STDIN`.
    CopyStarted(CopyRequest),
}

pub enum Response {
    /// `tag` is the command tag, or `None` for `SELECT` and the row count.
    Rows {
        rows: RowStream,
        tag: Option<String>,
    },
    Copy {
        rows: RowStream,
        format: RowFormat,
    },
    /// Holds the command tag.
    Done(String),
}

pub struct Session {
    service: Arc<Service>,
    identity: Identity,
    /// Pays for what the client can hold indefinitely.
    pub account: Account,
    id: u64,
    /// `None` for the coordinator's own sessions.
    pub client: Option<Client>,
    audit: SessionAudit,
    /// What `pg_backend_pid()` returns.
    pub backend_pid: i32,
    /// The name under which the client has connected to the one database.
    pub database_name: String,
    /// Whether a query that ran on the cluster returns no rows, because the client will use `query_result`.
    pub omits_saved_rows: bool,
    default_settings: Settings,
    settings: ScopedSettings,
    transaction: Option<Transaction>,
    /// The uncommitted changes of `transaction`, or without one, of the running statement.
    catalog_transaction: Arc<Mutex<CatalogTransaction>>,
    /// Pays for the definitions of the temporary relations.
    temporary_charge: Mutex<Charge>,
    insert_buffer: InsertBuffer,
    lake_commit: Mutex<Option<lake::LakeCommit>>,
    /// That of the running statement.
    interrupt: Interrupt,
    /// When the latest statement began to execute.
    statement_start: SystemTime,
    /// The length of its text, if its step retains more of that than its changes do.
    statement_bytes: usize,
    /// The files that `COPY` has written so far.
    export_count: u64,
    notices: mpsc::UnboundedSender<Notice>,
}

impl Session {
    /// The receiver gets at most a few notices for each statement.
    pub fn new(
        service: Arc<Service>,
        identity: Identity,
        mut settings: Settings,
    ) -> (Self, mpsc::UnboundedReceiver<Notice>) {
        settings.remove_read_write_mode();
        let (notices, receiver) = mpsc::unbounded_channel();
        let account = service.create_account();
        let mut session = Self {
            temporary_charge: account.create_charge().into(),
            account,
            service,
            identity,
            id: rand::random(),
            client: None,
            audit: SessionAudit::default(),
            backend_pid: 0,
            database_name: CATALOG_NAME.into(),
            omits_saved_rows: false,
            default_settings: settings,
            settings: ScopedSettings::default(),
            transaction: None,
            catalog_transaction: Arc::default(),
            insert_buffer: InsertBuffer::default(),
            lake_commit: Mutex::default(),
            interrupt: Interrupt::default(),
            statement_start: SystemTime::now(),
            statement_bytes: 0,
            export_count: 0,
            notices,
        };
        session.reset_settings();
        (session, receiver)
    }

    /// Fails if the user was dropped or has a new password.
    pub fn refresh_identity(&mut self) -> Result<&Identity> {
        self.identity = self.service.refresh_identity(&self.identity)?;
        self.service.refresh_limits(&self.identity.user_name, &mut self.settings.current);
        self.identity.assumed_role = self.get_settings().get_role().map(String::from);
        Ok(&self.identity)
    }

    pub fn get_settings(&self) -> &Settings {
        &self.settings.current
    }

    /// Returns the columns of the statement's [`Response::Rows`], without running it.
    pub async fn describe(
        &self,
        statement: &Statement,
        parameters: &[Parameter],
    ) -> Result<Option<SchemaRef>> {
        self.audit.relation_names.lock().clear();
        let schema = self.describe_statement(statement, parameters).await;
        schema.inspect_err(|error| self.record_refusal(Some(&statement.sql), error))
    }

    async fn describe_statement(
        &self,
        statement: &Statement,
        parameters: &[Parameter],
    ) -> Result<Option<SchemaRef>> {
        self.service.refresh_identity(&self.identity)?;
        Ok(match &statement.command {
            Command::Query(query) => Some(self.describe_query(query, parameters).await?),
            Command::DescribeBuiltin(query) => {
                Some(self.describe_query(&self.build_column_query(query).await?, &[]).await?)
            }
            Command::Explain { .. } => Some(query::build_plan_rows("")?.schema),
            Command::Show(name) => Some(self.show_settings(name.as_deref())?.schema),
            Command::CallSettings(calls) => Some(setting_calls::build_setting_row(calls, &[])?.schema),
            Command::Insert(insertion) => self.describe_returning(insertion, parameters).await?,
            Command::ChangeRows(change) => self.describe_change(change, parameters).await?,
            _ => None,
        })
    }

    /// Runs a statement. Stop it through `interrupt`: a future that is dropped leaves its outcome unknown.
    pub async fn execute(
        &mut self,
        statement: &Statement,
        parameters: &[Parameter],
        interrupt: &Interrupt,
    ) -> Result<Response> {
        let audit = self.begin_audit(statement, interrupt).await?;
        let (statement, copy_format) = match &statement.command {
            Command::CopyOutput { statement, format } => (&**statement, Some(format.clone())),
            _ => (statement, None),
        };
        let response = self.execute_command(statement, parameters, interrupt).await;
        self.end_audit(audit, response.as_ref().err());
        // The statement may have changed the role, or restored earlier settings. The next one reports any failure.
        _ = self.refresh_identity();
        Ok(match (response?, copy_format) {
            (Response::Rows { rows, .. }, Some(format)) => Response::Copy { rows, format },
            (response, _) => response,
        })
    }

    async fn execute_command(
        &mut self,
        statement: &Statement,
        parameters: &[Parameter],
        interrupt: &Interrupt,
    ) -> Result<Response> {
        (self.interrupt, self.statement_start) = (interrupt.clone(), SystemTime::now());
        self.statement_bytes = match statement.command {
            Command::Role(_) | Command::Access(_) | Command::Alter(_) | Command::DropSchemas { .. } => {
                statement.sql.len()
            }
            _ => 0,
        };
        if !matches!(statement.command, Command::Transaction(_)) {
            interrupt.check()?;
            self.check_transaction()?;
            self.catalog_transaction
                .lock()
                .check_rights_unchanged(self.service.store.get_cached_catalog())?;
        }
        self.refresh_identity()?;
        self.check_pending_lake_commit(&statement.command)?;
        self.count_statement(&statement.command);
        self.fix_snapshot(&statement.command).await?;
        match &statement.command {
            Command::Insert(insertion)
                if let Some(tag) = self.buffer_insertion(statement, insertion, parameters).await? =>
            {
                return Ok(Response::Done(tag));
            }
            Command::Transaction(command) if !matches!(command, TransactionCommand::Savepoint(_)) => {}
            _ => self.write_buffered_rows().await?,
        }
        let tag = match &statement.command {
            Command::Transaction(command) => self.control_transaction(command).await?,
            Command::Set { assignments, is_local } => {
                self.assign_settings(assignments, *is_local).map(|_| "SET")?
            }
            Command::Reset(Some(name)) => {
                self.assign_settings(&[(name.clone(), None)], false).map(|_| "RESET")?
            }
            Command::Reset(None) => {
                self.reset_settings();
                "RESET"
            }
            Command::Show(name) => {
                return Ok(Response::Rows {
                    rows: self.show_settings(name.as_deref())?,
                    tag: Some("SHOW".into()),
                });
            }
            Command::CallSettings(calls) => {
                return Ok(Response::Rows { rows: self.call_settings(calls, parameters)?, tag: None });
            }
            Command::Ignore { tag, notice, tables } => {
                for table in tables {
                    interrupt.run(Box::pin(self.check_columns_exist(table))).await?;
                }
                notice.iter().for_each(|message| self.send_notice(Notice::Information(message)));
                tag
            }
            Command::CancelQuery(query_id) => interrupt
                .run(self.service.cancel_query_anywhere(&self.identity, *query_id))
                .await
                .map(|()| "CANCEL")?,
            Command::Connection(_) | Command::CancelBackend { .. } => {
                bail!(Unsupported, "this statement needs the PostgreSQL protocol")
            }
            Command::DescribeBuiltin(query) => {
                let command = Command::Query(interrupt.run(Box::pin(self.build_column_query(query))).await?);
                let statement = Statement { sql: statement.sql.clone(), command };
                return Box::pin(self.execute_data_statement(&statement, &[], interrupt)).await;
            }
            Command::Query(_) | Command::Explain { .. } | Command::CopyToClient { .. } => {
                return self.execute_data_statement(statement, parameters, interrupt).await;
            }
            command
                if self.get_settings().is_read_only()
                    && !interrupt.run(Box::pin(self.is_temporary_write(command))).await? =>
            {
                bail!(ReadOnlyTransaction, "cannot write in a read-only transaction")
            }
            Command::Role(command) => interrupt.run(self.change_roles(command)).await?,
            command => {
                let response = self.execute_data_statement(statement, parameters, interrupt).await?;
                self.export_count += u64::from(matches!(command, Command::CopyToFile { .. }));
                return Ok(response);
            }
        };
        Ok(Response::Done(tag.into()))
    }

    /// As in PostgreSQL, a read-only transaction may change the rows of a temporary table.
    async fn is_temporary_write(&self, command: &Command) -> Result<bool> {
        let target = match command {
            Command::Insert(Insertion { target, .. }) | Command::CopyFromClient { target, .. } => target,
            Command::ChangeRows(change) => &change.target,
            _ => return Ok(false),
        };
        let key = self.read_namespace().await?.find_relation(&target.table).await?;
        Ok(key.is_some_and(|key| key.schema_id == SchemaId::TEMPORARY))
    }

    fn show_settings(&self, name: Option<&str>) -> Result<RowStream> {
        let settings = self.get_settings();
        RowStream::from_text_columns(match name {
            Some(name) => settings.get_entry(name).map(|(name, value)| vec![(name, vec![value])])?,
            None => {
                let (names, values) = settings.list_entries().unzip();
                vec![("name", names), ("setting", values)]
            }
        })
    }

    fn send_notice(&self, notice: Notice) {
        // A protocol with no notices drops the receiver.
        _ = self.notices.send(notice);
    }
}
