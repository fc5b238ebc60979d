//! The extended query protocol. A prepared statement keeps only its text, and is planned for each execution.

use std::sync::Arc;

use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::data::ParameterDescription;
use pgwire::messages::extendedquery::{
    Bind, BindComplete, CloseComplete, Parse, ParseComplete, TARGET_TYPE_BYTE_PORTAL,
    TARGET_TYPE_BYTE_STATEMENT,
};
use plimsoll_budget::Charge;
use plimsoll_pgformat::{Parameter, Type, ValueFormat, count_implied_bytes};
use plimsoll_protocol::{Result, bail, error};
use plimsoll_session::Statement;

use super::connection::{Connection, run_while_connected};
use super::delivery::{Description, expand_formats};
use super::described_columns::DescribedColumns;
use super::portals::PortalState;

const MAX_PREPARED_BYTES: usize = 8 << 20;
/// Counted for each prepared statement, so that their number is limited too.
const STATEMENT_OVERHEAD_BYTES: usize = 1 << 10;

#[derive(Clone)]
pub(super) struct PreparedStatement {
    /// An empty query has none.
    statement: Option<Arc<Statement>>,
    parameter_types: Vec<Type>,
    /// The client is told `text` for a type that is still unknown then, so none may be inferred later.
    are_types_final: bool,
    described_columns: DescribedColumns,
    byte_count: usize,
    /// For `statement`, which portals share.
    charge: Arc<Charge>,
}

impl Connection {
    pub async fn handle_extended_request(&mut self, request: Request) -> Result<()> {
        match request {
            Request::Parse(parse) => self.prepare_statement(parse).await,
            Request::Bind(bind) => self.bind_portal(bind).await,
            Request::Describe(describe) => {
                let name = describe.name.unwrap_or_default();
                match describe.target_type {
                    TARGET_TYPE_BYTE_STATEMENT => self.describe_prepared_statement(name).await,
                    // Most clients send both at once, and the query is then planned only once.
                    TARGET_TYPE_BYTE_PORTAL if self.reader.is_execute_next(&name) => {
                        let request = self.reader.read_message().await?;
                        self.handle_execute(request, Description::Always).await
                    }
                    TARGET_TYPE_BYTE_PORTAL => self.describe_portal(&name).await,
                    other => bail!(ProtocolViolation, "invalid Describe target {other}"),
                }
            }
            Request::Close(close) => {
                let name = close.name.unwrap_or_default();
                match close.target_type {
                    TARGET_TYPE_BYTE_STATEMENT => _ = self.statements.remove(&name),
                    TARGET_TYPE_BYTE_PORTAL => self.close_portal(&name).await,
                    other => bail!(ProtocolViolation, "invalid Close target {other}"),
                }
                self.writer.queue_message(CloseComplete::new())
            }
            other => self.handle_execute(other, Description::Omitted).await,
        }
    }

    pub fn take_statement(&mut self, name: &str) -> Result<PreparedStatement> {
        self.find_statement(name).inspect(|_| _ = self.statements.remove(name))
    }

    fn find_statement(&self, name: &str) -> Result<PreparedStatement> {
        let found = self.statements.get(name).cloned();
        found.ok_or_else(|| error!(UndefinedStatement, "prepared statement \"{name}\" does not exist"))
    }

    async fn handle_execute(&mut self, request: Request, description: Description) -> Result<()> {
        let Request::Execute(execute) = request else { bail!(ProtocolViolation, "unexpected message type") };
        let row_limit = u64::try_from(execute.max_rows).ok().filter(|&row_limit| row_limit > 0);
        let tag = self.execute_portal(&execute.name.unwrap_or_default(), row_limit, description).await?;
        self.queue_tag(tag)
    }

    async fn prepare_statement(&mut self, parse: Parse) -> Result<()> {
        let name = parse.name.unwrap_or_default();
        let replaced = name.is_empty().then(|| self.statements.remove("")).flatten();
        if self.statements.contains_key(&name) {
            bail!(DuplicateStatement, "prepared statement \"{name}\" already exists");
        }
        let (mut statements, mut charge) = self.parse_statements(&parse.query).await?;
        if statements.len() > 1 {
            bail!(Syntax, "cannot insert multiple commands into a prepared statement");
        }
        let statement = statements.pop().map(Arc::new);
        self.admit_statements(statement.as_deref().as_slice()).await?;
        let parameter_count = statement.as_ref().map_or(0, |statement| statement.count_parameters());
        let parameterized_columns = statement.as_deref().map(Statement::get_parameterized_columns);
        let mut parameter_types: Vec<_> =
            parse.type_oids.iter().map(|&oid| Type::from_oid(oid).unwrap_or(Type::UNKNOWN)).collect();
        parameter_types.resize(parameter_count.max(parameter_types.len()), Type::UNKNOWN);
        let byte_count =
            STATEMENT_OVERHEAD_BYTES + name.len() + parse.query.len() + size_of_val(&parameter_types[..]);
        if byte_count + self.statements.values().map(|prepared| prepared.byte_count).sum::<usize>()
            > MAX_PREPARED_BYTES
        {
            bail!(
                LimitExceeded,
                "the session's prepared statements exceed {MAX_PREPARED_BYTES} bytes; deallocate some"
            );
        }
        charge.add_bytes(byte_count - parse.query.len())?;
        self.check_headroom(&name)?;
        let mut described_columns = DescribedColumns::new(parameterized_columns.unwrap_or_default());
        // ADBC describes a query, and then decodes a binary `COPY` of it with those types.
        if let Some(replaced) = replaced
            && let Some((copy, described)) = statement.as_ref().zip(replaced.statement)
            && copy.is_binary_copy_of(&described)
        {
            described_columns.expect_copied_columns(&replaced.described_columns);
        }
        self.statements.insert(
            name,
            PreparedStatement {
                statement,
                parameter_types,
                are_types_final: false,
                described_columns,
                byte_count,
                charge: Arc::new(charge),
            },
        );
        self.writer.queue_message(ParseComplete::new())
    }

    async fn infer_parameter_types(&mut self, prepared: &mut PreparedStatement) -> Result<()> {
        let are_types_final = std::mem::replace(&mut prepared.are_types_final, true);
        let Some(statement) = prepared.statement.as_ref().filter(|_| !are_types_final) else { return Ok(()) };
        let inference = self.session.infer_parameter_types(statement, &mut prepared.parameter_types);
        run_while_connected(&mut self.reader, &self.interrupt, inference).await
    }

    async fn describe_prepared_statement(&mut self, name: String) -> Result<()> {
        let mut prepared = self.find_statement(&name)?;
        self.infer_parameter_types(&mut prepared).await?;
        let types = &prepared.parameter_types;
        let nulls = Parameter::build_nulls(types);
        let schema = self.describe_statement(prepared.statement.as_deref(), &nulls).await?;
        let get_oid = |value_type: &Type| {
            if *value_type == Type::UNKNOWN { Type::TEXT.oid() } else { value_type.oid() }
        };
        self.writer.queue_message(ParameterDescription::new(types.iter().map(get_oid).collect()))?;
        self.describe_columns(&mut prepared.described_columns, Description::Always, schema.as_deref(), &[])?;
        self.statements.insert(name, prepared);
        Ok(())
    }

    async fn bind_portal(&mut self, bind: Bind) -> Result<()> {
        let name = bind.portal_name.unwrap_or_default();
        self.check_new_portal(&name)?;
        let mut prepared = self.find_statement(&bind.statement_name.unwrap_or_default())?;
        self.admit_statements(prepared.statement.as_deref().as_slice()).await?;
        let (supplied_count, required_count) = (bind.parameters.len(), prepared.parameter_types.len());
        if supplied_count != required_count {
            bail!(
                ProtocolViolation,
                "bind message supplies {supplied_count} parameters, but the statement requires {required_count}"
            );
        }
        let values: Vec<_> = expand_formats(&bind.parameter_format_codes, supplied_count)?
            .into_iter()
            .zip(bind.parameters)
            .collect();
        let needs_types =
            values.iter().zip(&prepared.parameter_types).any(|((format, content), value_type)| {
                *format == ValueFormat::Binary && content.is_some() && *value_type == Type::UNKNOWN
            });
        if needs_types || prepared.statement.as_deref().is_some_and(Statement::has_repeated_parameter) {
            self.infer_parameter_types(&mut prepared).await?;
        }
        let implied_bytes =
            values.iter().zip(&prepared.parameter_types).map(|((format, content), value_type)| {
                let content = content.as_ref().filter(|_| *format == ValueFormat::Binary);
                content.map_or(0, |content| count_implied_bytes(value_type, content))
            });
        let decoding_charge = self.session.account.charge_bytes(implied_bytes.sum())?;
        let parameters = values.into_iter().zip(prepared.parameter_types);
        let parameters = parameters
            .map(|((format, content), value_type)| Parameter::decode(value_type, format, content.as_deref()));
        let parameters = parameters.collect::<Result<Vec<_>>>()?;
        drop(decoding_charge);
        let state = PortalState::Bound { statement: prepared.statement, parameters };
        let mut portal = self.create_portal(&name, state, bind.result_column_format_codes)?;
        portal.charges.push(prepared.charge);
        portal.described_columns = prepared.described_columns.derive_for_portal();
        self.close_portal(&name).await;
        self.portals.insert(name, portal);
        self.writer.queue_message(BindComplete::new())
    }
}
