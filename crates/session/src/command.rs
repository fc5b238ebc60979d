//! The statements that a session accepts.

use std::sync::Arc;

use plimsoll_pgformat::RowFormat;
use plimsoll_pgformat::input::InputFormat;
use plimsoll_planner::ChangeClauses;
use plimsoll_protocol::execution::QueryId;
use plimsoll_store::{Privileges, TEMPORARY_SCHEMA};

use crate::ParameterizedColumns;
use crate::access::{AccessCommand, RoleCommand, RoleName};
use crate::namespace::RelationName;
use crate::parser::table_properties::TableProperties;
use crate::uploads::{BufferedTable, LiteralRows};

#[derive(Clone, Debug)]
pub struct Statement {
    pub sql: Arc<str>,
    pub command: Command,
}

impl Statement {
    /// Such a statement must not commit before its rows are delivered, since the delivery can fail.
    pub fn has_returning_clause(&self) -> bool {
        match &self.command {
            Command::Insert(insertion) => insertion.returning.is_some(),
            Command::ChangeRows(change) => change.has_returning_clause,
            Command::CopyOutput { statement, .. } => statement.has_returning_clause(),
            _ => false,
        }
    }

    /// Returns whether drivers and pools send it after a user's statement, to release what that has left in the session.
    pub fn is_cleanup(&self) -> bool {
        use ConnectionCommand::{Close, Deallocate, DiscardAll};
        match &self.command {
            Command::Reset(_)
            | Command::Ignore { tag: "UNLISTEN", .. }
            | Command::Connection(Close(_) | Deallocate(_) | DiscardAll)
            | Command::Transaction(TransactionCommand::Commit | TransactionCommand::Rollback) => true,
            _ => self.sql.eq_ignore_ascii_case("SELECT pg_advisory_unlock_all()"),
        }
    }

    /// Returns whether it is `RESET ALL` or `DISCARD ALL`.
    pub fn is_reset(&self) -> bool {
        matches!(self.command, Command::Reset(None) | Command::Connection(ConnectionCommand::DiscardAll))
    }

    /// Returns whether it sends the rows of `other` to the client in the binary format of `COPY`.
    pub fn is_binary_copy_of(&self, other: &Self) -> bool {
        match (&self.command, &other.command) {
            (Command::CopyToClient { query, format: RowFormat::BinaryCopy }, Command::Query(other)) => {
                query.sql == other.sql
            }
            (Command::CopyOutput { statement, format: RowFormat::BinaryCopy }, _) => {
                statement.sql == other.sql
            }
            _ => false,
        }
    }
}

#[derive(Clone, Debug)]
pub enum Command {
    Query(Query),
    Explain {
        query: Query,
        is_analyzed: bool,
    },
    /// Holds `SELECT *` of a system table or a catalog relation, which `pg_attribute` may lack.
    DescribeBuiltin(Query),
    CopyToClient {
        query: Query,
        format: RowFormat,
    },
    /// `COPY TO STDOUT` of a statement that returns rows but is no query.
    CopyOutput {
        statement: Arc<Statement>,
        format: RowFormat,
    },
    /// A `format` of `None` is Parquet.
    CopyToFile {
        query: Query,
        location: String,
        format: Option<RowFormat>,
    },
    CopyToDirectory {
        query: Query,
        location: String,
        partition_names: Vec<String>,
    },
    CopyFromClient {
        target: TargetName,
        format: InputFormat,
    },
    CreateTable {
        target: NewRelation,
        query: Query,
        /// False for `WITH NO DATA`.
        has_data: bool,
    },
    CreateView {
        target: NewRelation,
        query: Query,
    },
    CreateExternalTable {
        target: NewRelation,
        location: String,
        columns: Vec<(String, String)>,
        has_column_list: bool,
        /// The columns that `PARTITIONED BY` names without a type.
        untyped_names: Vec<String>,
    },
    CreateEmptyTable {
        target: NewRelation,
        columns: Vec<ColumnDeclaration>,
    },
    CreateTableLike {
        target: NewRelation,
        source: RelationName,
        includes_defaults: bool,
    },
    Insert(Insertion),
    ChangeRows(Box<RowChange>),
    /// The session issues this itself, for the rows of a transaction's earlier `INSERT`s.
    WriteBufferedRows(Arc<BufferedTable>),
    Comment(Comment),
    /// Only checks that `tables` exist, and sends `notice`.
    Ignore {
        tag: &'static str,
        notice: Option<&'static str>,
        tables: Vec<TargetName>,
    },
    Truncate(Vec<RelationName>),
    Alter(AlterRelation),
    Drop(DropRelations),
    CreateSchema {
        /// `None` is the name of `owner`.
        name: Option<String>,
        owner: RoleName,
        if_not_exists: bool,
    },
    DropSchemas {
        names: Vec<String>,
        if_exists: bool,
        cascade: bool,
    },
    Role(RoleCommand),
    Access(AccessCommand),
    CancelQuery(QueryId),
    /// A value of `None` is the default.
    Set {
        assignments: Vec<(String, Option<String>)>,
        is_local: bool,
    },
    /// `None` stands for all settings, here and in `Show`.
    Reset(Option<String>),
    Show(Option<String>),
    /// A `SELECT` of nothing but calls of `set_config` and `current_setting`.
    CallSettings(Vec<SettingCall>),
    Transaction(TransactionCommand),
    /// Acts on state that belongs to the client protocol, which therefore executes it.
    Connection(ConnectionCommand),
    /// Cancels the statement of another session. The client protocol executes this too.
    CancelBackend {
        function_name: &'static str,
        backend_pid: i32,
    },
}

/// Has no syntax tree, which would be hundreds of times as large as its text.
#[derive(Clone, Debug)]
pub struct Query {
    pub(crate) sql: Arc<str>,
    pub(crate) parameter_count: usize,
    pub(crate) has_repeated_parameter: bool,
    pub(crate) parameterized_columns: ParameterizedColumns,
}

#[derive(Clone, Debug)]
pub struct NewRelation {
    pub name: RelationName,
    pub column_names: Vec<String>,
    pub if_not_exists: bool,
    pub or_replace: bool,
    pub is_dropped_on_commit: bool,
    pub properties: TableProperties,
}

#[derive(Clone, Debug)]
pub struct Comment {
    pub relation: RelationName,
    pub subject: CommentSubject,
    /// An empty one removes the comment.
    pub text: String,
}

#[derive(Clone, Debug)]
pub enum CommentSubject {
    Table,
    View,
    Column(String),
}

#[derive(Clone, Debug)]
pub struct SettingCall {
    pub column_name: String,
    pub setting_name: Argument,
    /// The value and `is_local` of `set_config`.
    pub assignment: Option<(Argument, Argument)>,
}

#[derive(Clone, Debug)]
pub enum Argument {
    /// `None` is NULL.
    Literal(Option<String>),
    /// Holds the `n` of `$n`.
    Parameter(u16),
}

#[derive(Clone, Debug)]
pub struct AlterRelation {
    pub name: RelationName,
    /// Whether it is `ALTER VIEW`. `ALTER TABLE` renames views too.
    pub is_view: bool,
    pub if_exists: bool,
    pub alteration: Alteration,
}

#[derive(Clone, Debug)]
pub enum Alteration {
    Rename(String),
    ChangeColumns(Vec<ColumnChange>),
}

#[derive(Clone, Debug)]
pub enum ColumnChange {
    Add { column: ColumnDeclaration, if_not_exists: bool },
    Drop { name: String, if_exists: bool },
    Rename { name: String, new_name: String },
    SetDefault { name: String, default_sql: Option<String> },
    SetNotNull { name: String, is_not_null: bool },
}

#[derive(Clone, Debug, Default)]
pub struct ColumnDeclaration {
    pub name: String,
    pub sql_type: String,
    pub is_not_null: bool,
    pub max_length: Option<u32>,
    pub default_sql: Option<String>,
}

/// The table on which a statement acts, and the columns that it lists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TargetName {
    pub table: RelationName,
    pub column_names: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct Insertion {
    pub target: TargetName,
    pub query: Query,
    pub is_values_list: bool,
    /// The rows of `query`, if they need no planning.
    pub literal_rows: Option<Arc<LiteralRows>>,
    /// Selects the list of `RETURNING` from [`INSERTED_ROWS_NAME`](crate::uploads::INSERTED_ROWS_NAME).
    pub returning: Option<Box<Query>>,
}

impl Insertion {
    pub fn get_privileges(&self) -> Privileges {
        if self.returning.is_some() { Privileges::INSERT | Privileges::SELECT } else { Privileges::INSERT }
    }
}

/// An `UPDATE`, a `DELETE` or a `MERGE`.
#[derive(Clone, Debug)]
pub struct RowChange {
    pub target: TargetName,
    pub alias: Option<String>,
    /// Has the sources, and the expressions of `clauses`.
    pub query: Query,
    pub clauses: ChangeClauses,
    pub has_returning_clause: bool,
}

#[derive(Clone, Debug)]
pub struct DropRelations {
    pub names: Vec<RelationName>,
    pub is_view: bool,
    pub if_exists: bool,
    pub cascade: bool,
}

#[derive(Clone, Debug)]
pub enum TransactionCommand {
    Begin { assignments: Vec<(String, Option<String>)>, tag: &'static str },
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
}

/// A name or row count of `None` means `ALL`.
#[derive(Clone, Debug)]
pub enum ConnectionCommand {
    Declare { name: String, statement: Arc<Statement>, is_binary: bool, is_held: bool },
    Fetch { name: String, row_count: Option<u64>, is_move: bool },
    Close(Option<String>),
    Deallocate(Option<String>),
    DiscardAll,
}

impl Command {
    /// Returns whether the statement is of use only to a client that keeps a connection and its session.
    pub fn needs_connection(&self) -> bool {
        match self {
            Self::Set { .. }
            | Self::CallSettings(_)
            | Self::Transaction(_)
            | Self::CopyToClient { .. }
            | Self::CopyOutput { .. }
            | Self::CopyFromClient { .. } => true,
            Self::Insert(insertion) => insertion.returning.is_some(),
            Self::ChangeRows(change) => change.has_returning_clause,
            Self::CreateTable { target, .. }
            | Self::CreateEmptyTable { target, .. }
            | Self::CreateTableLike { target, .. }
            | Self::CreateExternalTable { target, .. }
            | Self::CreateView { target, .. } => target.name.schema.as_deref() == Some(TEMPORARY_SCHEMA),
            _ => false,
        }
    }

    /// Returns the highest `n` among the statement's `$n`.
    pub(crate) fn count_parameters(&self) -> usize {
        match self {
            Self::CopyOutput { statement, .. } => statement.command.count_parameters(),
            Self::CallSettings(calls) => calls.iter().map(SettingCall::count_parameters).max().unwrap_or(0),
            Self::Insert(Insertion { query, returning: Some(returning), .. }) => {
                query.parameter_count.max(returning.parameter_count)
            }
            _ => self.get_query().map_or(0, |query| query.parameter_count),
        }
    }

    pub(crate) fn get_query(&self) -> Option<&Query> {
        match self {
            Self::Query(query)
            | Self::Explain { query, .. }
            | Self::CopyToClient { query, .. }
            | Self::CopyToFile { query, .. }
            | Self::CopyToDirectory { query, .. }
            | Self::Insert(Insertion { query, .. })
            | Self::CreateTable { query, .. } => Some(query),
            Self::ChangeRows(change) => Some(&change.query),
            Self::CopyOutput { statement, .. }
            | Self::Connection(ConnectionCommand::Declare { statement, .. }) => statement.command.get_query(),
            _ => None,
        }
    }
}
