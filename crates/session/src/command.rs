//! The statements that a session accepts.

use std::sync::Arc;

use plimsoll_pgformat::RowFormat;
use plimsoll_protocol::execution::{QueryId, UserPriority};
use plimsoll_store::Role;

use crate::ParameterizedColumns;
use crate::namespace::RelationName;

#[derive(Clone, Debug)]
pub struct Statement {
    pub sql: Arc<str>,
    pub command: Command,
}

#[derive(Clone, Debug)]
pub enum Command {
    Query(Query),
    Explain {
        query: Query,
        is_analyzed: bool,
    },
    CopyToClient {
        query: Query,
        format: RowFormat,
    },
    /// A `format` of `None` is Parquet.
    CopyToFile {
        query: Query,
        location: String,
        format: Option<RowFormat>,
    },
    CreateTable {
        target: NewRelation,
        query: Query,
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
    },
    CreateEmptyTable {
        target: NewRelation,
        columns: Vec<ColumnDeclaration>,
    },
    Insert(Insertion),
    Truncate(Vec<RelationName>),
    Alter(AlterRelation),
    Drop(DropRelations),
    CreateSchema {
        name: String,
        if_not_exists: bool,
    },
    DropSchemas {
        names: Vec<String>,
        if_exists: bool,
        cascade: bool,
    },
    User(UserCommand),
    CancelQuery(QueryId),
    /// A value of `None` is the default.
    Set {
        assignments: Vec<(String, Option<String>)>,
        is_local: bool,
    },
    /// `None` stands for all settings, here and in `Show`.
    Reset(Option<String>),
    Show(Option<String>),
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
}

#[derive(Clone, Debug)]
pub struct ColumnDeclaration {
    pub name: String,
    pub sql_type: String,
}

#[derive(Clone, Debug)]
pub struct Insertion {
    pub table: RelationName,
    pub column_names: Vec<String>,
    pub query: Query,
}

#[derive(Clone, Debug)]
pub struct DropRelations {
    pub names: Vec<RelationName>,
    pub is_view: bool,
    pub if_exists: bool,
    pub cascade: bool,
}

#[derive(Clone, Debug)]
pub enum UserCommand {
    Set {
        name: String,
        is_new: bool,
        password: Option<String>,
        role: Option<Role>,
        priority: Option<UserPriority>,
    },
    Drop {
        name: String,
        if_exists: bool,
    },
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
    pub(crate) fn get_query(&self) -> Option<&Query> {
        match self {
            Self::Query(query)
            | Self::Explain { query, .. }
            | Self::CopyToClient { query, .. }
            | Self::CopyToFile { query, .. }
            | Self::Insert(Insertion { query, .. })
            | Self::CreateTable { query, .. } => Some(query),
            Self::Connection(ConnectionCommand::Declare { statement, .. }) => statement.command.get_query(),
            _ => None,
        }
    }
}
