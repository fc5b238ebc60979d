//! Replaces a query's parameters and session functions by literals, in its syntax tree.
//!
//! A bound query therefore has exactly the types, pruning and plan of one that was written with literals.
//! Values never pass through SQL text.

use std::collections::BTreeSet;
use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::TableReference;
use datafusion::sql::parser::Statement as PlannerStatement;
use datafusion::sql::resolve::resolve_table_references;
use datafusion::sql::sqlparser::ast::{
    self, ArrayElemTypeDef, BinaryOperator, CastKind, DataType, ExactNumberInfo, Expr, FunctionArg,
    FunctionArgExpr, FunctionArguments, Ident, Select, SelectItem, TableFactor, TimezoneInfo, Value,
    ValueWithSpan, VisitMut, VisitorMut,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use plimsoll_budget::{PlanningBudget, check_budget};
use plimsoll_pgformat::{Kind, Parameter, Type};
use plimsoll_planner::{BindingRecorder, InsertionTarget, convert_error, convert_to_flow, normalize_name};
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_store::{Catalog, Dependency};

use crate::access::Rights;
use crate::audit::{AUDIT_TABLE, find_time_bounds};
use crate::command::Statement;
use crate::identity::CATALOG_REFRESH_TIMEOUT;
use crate::namespace::{CATALOG_NAME, INFORMATION_SCHEMA, RelationName};
use crate::parser::parse_tree;
use crate::saved_result::{bind_result_call, find_whole_result};
use crate::search_path::VisibleSchemas;
use crate::search_path::needs_whole_search_path;
use crate::table_versions::{bind_table_version, remove_unbound_version};
use crate::{RelationPattern, SERVER_VERSION, Session, Settings, pg_catalog};

/// Bounds how far repeated references to large parameters expand a query.
const MAX_BOUND_BYTES: usize = 16 << 20;
const LITERAL_OVERHEAD_BYTES: usize = 128;

pub struct BoundQuery {
    /// Always a query.
    pub statement: PlannerStatement,
    /// The relations and table functions that it names, other than its own CTEs.
    pub references: Vec<TableReference>,
    /// By the number of each kept parameter that has an [element placeholder](format_element_placeholder), whether
    /// another use of it comes first.
    pub untyped_arrays: HashMap<usize, bool>,
    /// The numbers of the untyped parameters whose first use is a cast to `varchar[]`.
    pub varchar_numbers: HashSet<usize>,
    /// The query whose saved result this one returns unchanged.
    pub whole_result_id: Option<QueryId>,
    /// The relations whose column metadata it needs.
    pub described_relations: Vec<RelationPattern>,
    /// From [`find_time_bounds`].
    pub audit_time_bounds: Vec<(String, bool)>,
    /// The relations that it names as values of `regclass`.
    pub required_relations: Vec<RelationName>,
    /// What the names of a stored view mean. Those of any other query are looked up in `search_path`.
    pub dependencies: Option<Vec<Dependency>>,
    /// The rights with which a stored view reads. Any other query has those of the session.
    pub view_owner: Option<Rights>,
    /// Set if it is the query of an `INSERT`.
    pub insertion_target: Option<InsertionTarget>,
    /// Set if it is the query of a user's view.
    pub recorder: Option<Arc<BindingRecorder>>,
}

impl Statement {
    /// Returns the highest `n` among the statement's `$n`.
    pub fn count_parameters(&self) -> usize {
        self.command.count_parameters()
    }

    /// Such a parameter must get a type before it is bound. As a quoted literal, it could have another at each use.
    pub fn has_repeated_parameter(&self) -> bool {
        self.command.get_query().is_some_and(|query| query.has_repeated_parameter)
    }
}

pub fn count_parameters(tree: &impl ast::Visit) -> usize {
    let mut parameter_count = 0;
    _ = ast::visit_expressions(tree, |expr| {
        parameter_count = get_parameter_number(expr).unwrap_or(0).max(parameter_count);
        ControlFlow::<()>::Continue(())
    });
    parameter_count
}

/// BETWEEN is two comparisons, which share an operand. `date` casts a quoted literal, but converts a parameter to
/// `timestamptz` first.
fn needs_typed_parameter(expr: &Expr) -> bool {
    match expr {
        Expr::Between { expr: value, .. } => count_parameters(value) > 0,
        Expr::Function(call) => {
            let name = call.name.0.last().and_then(|part| part.as_ident()).map(normalize_name);
            matches!(name.as_deref(), Some("between symmetric" | "date")) && count_parameters(&call.args) > 0
        }
        _ => false,
    }
}

pub fn has_repeated_parameter(tree: &impl ast::Visit) -> bool {
    let mut numbers = HashSet::new();
    let search = ast::visit_expressions(tree, |expr| match get_parameter_number(expr) {
        Some(number) if !numbers.insert(number) => ControlFlow::Break(()),
        None if needs_typed_parameter(expr) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    search.is_break()
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BindingMode {
    Query,
    /// Like `Query`, for its columns. Its parameters may be NULL for lack of values.
    Description,
    /// A parameter of unknown type stays a placeholder, so that its type can be inferred.
    TypeInference,
    /// A view must qualify the relations of `information_schema`.
    View,
}

/// A copy of what binding needs from a session, for a planning thread.
struct BindingContext {
    mode: BindingMode,
    parameters: Vec<Parameter>,
    user_name: String,
    role_name: String,
    settings: Settings,
    schemas: VisibleSchemas,
    backend_pid: i32,
    database_name: String,
    catalog: Arc<Catalog>,
    dependencies: Option<Vec<Dependency>>,
}

impl Session {
    pub(crate) async fn bind_sql(
        &self,
        budget: &PlanningBudget,
        sql: &str,
        parameters: &[Parameter],
        mode: BindingMode,
        dependencies: Option<Vec<Dependency>>,
    ) -> Result<BoundQuery> {
        let text_bytes =
            sql.len() + parameters.iter().flat_map(|value| &value.text).map(String::len).sum::<usize>();
        let needs_fresh_catalog = matches!(mode, BindingMode::Query | BindingMode::Description);
        if needs_fresh_catalog && !self.has_default_search_path() {
            self.service.try_refresh_catalog(CATALOG_REFRESH_TIMEOUT).await;
            self.refresh_search_path(sql).await?;
        } else if matches!(mode, BindingMode::View)
            && !self.has_default_search_path()
            && needs_whole_search_path(sql)
        {
            self.refresh_search_path(sql).await?;
        } else if needs_fresh_catalog && sql.to_ascii_lowercase().contains("regnamespace") {
            // The name of a schema is checked against the cached catalog.
            self.service.try_refresh_catalog(CATALOG_REFRESH_TIMEOUT).await;
        }
        let catalog = self.get_cached_catalog();
        let context = BindingContext {
            schemas: self.list_visible_schemas(&catalog),
            role_name: self.identity.get_role_name(&catalog).into(),
            catalog,
            dependencies,
            mode,
            parameters: parameters.to_vec(),
            user_name: self.identity.user_name.clone(),
            settings: self.get_settings().clone(),
            backend_pid: self.backend_pid,
            database_name: self.database_name.clone(),
        };
        let sql = pg_catalog::type_lookup::replace_type_lookup(sql).unwrap_or(sql).to_owned();
        let query = budget.run_parsing_task(text_bytes, move || context.bind_tree(parse_tree(&sql)?)).await?;
        self.check_relations_exist(&query.required_relations).await.map(|()| query)
    }

    pub(crate) async fn check_relations_exist(&self, names: &[RelationName]) -> Result<()> {
        if !names.is_empty() {
            let namespace = self.read_namespace().await?;
            for name in names {
                if namespace.find_relation(name).await?.is_none() && !namespace.is_iceberg_table(name).await?
                {
                    return Err(name.build_missing_error());
                }
            }
        }
        Ok(())
    }
}

impl BindingContext {
    fn bind_tree(&self, mut tree: Box<ast::Query>) -> Result<BoundQuery> {
        if self.mode != BindingMode::View
            && self.schemas.search_path.iter().any(|name| name == INFORMATION_SCHEMA)
        {
            pg_catalog::qualify_information_schema(&mut tree)?;
        }
        if let Some(dependencies) = &self.dependencies {
            pg_catalog::qualify_relation_literals(&mut tree, dependencies, &self.catalog);
        }
        let mut binder = Binder {
            context: self,
            untyped_arrays: HashMap::new(),
            varchar_numbers: HashSet::new(),
            kept_numbers: HashSet::new(),
            bound_from_clauses: Vec::new(),
            bound_bytes: 0,
            has_relations: false,
            reads_catalog: false,
            id_relations: BTreeSet::new(),
        };
        tree.visit(&mut binder).break_value().map_or(Ok(()), Err)?;
        let (required_relations, mut described_relations) =
            match binder.reads_catalog || !binder.id_relations.is_empty() || !binder.has_relations {
                true => pg_catalog::rewrite_query(&mut tree, &self.schemas)?,
                false => (Vec::new(), vec![RelationPattern::Any]),
            };
        let statement = PlannerStatement::Statement(Box::new(ast::Statement::Query(tree)));
        let (mut references, _) = resolve_table_references(&statement, true).map_err(convert_error)?;
        binder.id_relations.retain(|relation| !references.contains(relation));
        references.extend(binder.id_relations);
        let mut reads_audit_log = references.iter().any(|reference| reference.table() == AUDIT_TABLE);
        // A user's view can read column metadata and the audit log too.
        if !references.iter().all(pg_catalog::is_builtin_relation) {
            (described_relations, reads_audit_log) = (vec![RelationPattern::Any], false);
        }
        Ok(BoundQuery {
            audit_time_bounds: if reads_audit_log { find_time_bounds(&statement) } else { Vec::new() },
            whole_result_id: find_whole_result(&statement, &references),
            statement,
            references,
            described_relations,
            required_relations,
            dependencies: self.dependencies.clone(),
            view_owner: None,
            insertion_target: None,
            recorder: None,
            untyped_arrays: binder.untyped_arrays,
            varchar_numbers: binder.varchar_numbers,
        })
    }

    fn is_placeholder_kept(&self, parameter: &Parameter) -> bool {
        self.mode == BindingMode::TypeInference && parameter.value_type == Type::UNKNOWN
    }

    /// Returns the value of `expr` if it calls a function whose value depends only on the session.
    fn evaluate_function(&self, expr: &Expr) -> Result<Option<(String, Value)>> {
        let Some((name, arguments)) = parse_plain_call(expr) else { return Ok(None) };
        let is_function = matches!(expr, Expr::Function(_));
        let value: &str = match (name.as_str(), arguments) {
            ("session_user", []) => &self.user_name,
            ("current_user" | "current_role", []) => &self.role_name,
            ("user", []) if is_function => &self.role_name,
            ("current_catalog", []) => CATALOG_NAME,
            ("current_database", []) if is_function => CATALOG_NAME,
            ("current_schema", []) => match self.schemas.search_path.first() {
                Some(schema) => schema,
                None => return Ok(Some((name, Value::Null))),
            },
            ("pg_backend_pid", []) if is_function => {
                return Ok(Some((name, Value::Number(self.backend_pid.to_string(), false))));
            }
            ("$connected_database", []) => &self.database_name,
            ("version", []) if is_function => &format!("PostgreSQL {SERVER_VERSION}"),
            ("current_setting", _) if is_function => match get_string_argument(arguments) {
                Some(setting) => self.settings.get_entry(setting)?.1,
                // A statement is described with NULL for each parameter.
                None if let [FunctionArg::Unnamed(FunctionArgExpr::Expr(setting))] = arguments
                    && has_no_value(setting) =>
                {
                    return Ok(Some((name, Value::Null)));
                }
                None => bail!(Unsupported, "current_setting takes one string literal"),
            },
            _ => return Ok(None),
        };
        Ok(Some((name, Value::SingleQuotedString(value.into()))))
    }
}

/// Returns the name and the arguments of an unquoted word, or of a call of a built-in function that has no clauses.
fn parse_plain_call(expr: &Expr) -> Option<(String, &[FunctionArg])> {
    let (name, arguments) = match expr {
        Expr::Identifier(name) if name.quote_style.is_none() => return Some((normalize_name(name), &[])),
        Expr::Function(ast::Function {
            name,
            args,
            uses_odbc_syntax: _,
            parameters: FunctionArguments::None,
            filter: None,
            null_treatment: None,
            over: None,
            within_group,
        }) if within_group.is_empty() => (name, args),
        _ => return None,
    };
    let arguments = match arguments {
        FunctionArguments::List(ast::FunctionArgumentList { duplicate_treatment: None, args, clauses })
            if clauses.is_empty() =>
        {
            Some(&args[..])
        }
        FunctionArguments::None => None,
        _ => return None,
    };
    let parts: Vec<_> =
        name.0.iter().map(|part| part.as_ident().map(normalize_name)).collect::<Option<_>>()?;
    match (&parts[..], arguments) {
        ([name], _) => Some((name.clone(), arguments.unwrap_or_default())),
        ([schema, name], Some(arguments)) if schema == "pg_catalog" => Some((name.clone(), arguments)),
        _ => None,
    }
}

/// The parser takes `user` or `current_date` for a call without parentheses even after a dot, where it is a column.
fn restore_qualified_column(expr: &mut Expr) {
    if let Expr::Function(ast::Function { name, args: FunctionArguments::None, .. }) = expr
        && name.0.len() > 1
        && let Some(parts) = name.0.iter().map(|part| part.as_ident().cloned()).collect()
    {
        *expr = Expr::CompoundIdentifier(parts);
    }
}

/// Returns the only argument, if it is a string literal.
pub fn get_string_argument(arguments: &[FunctionArg]) -> Option<&str> {
    match arguments {
        [FunctionArg::Unnamed(FunctionArgExpr::Expr(expr))] => get_string_literal(expr),
        _ => None,
    }
}

pub fn get_string_literal(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(text), .. }) => Some(text),
        Expr::Cast { expr, data_type: DataType::Text | DataType::Varchar(None), .. } | Expr::Nested(expr) => {
            get_string_literal(expr)
        }
        _ => None,
    }
}

/// Returns whether `expr` is NULL or a placeholder, with any casts.
pub fn has_no_value(expr: &Expr) -> bool {
    match expr {
        Expr::Value(literal) => matches!(literal.value, Value::Null | Value::Placeholder(_)),
        Expr::Cast { expr, .. } | Expr::Nested(expr) => has_no_value(expr),
        _ => false,
    }
}

struct Binder<'a> {
    context: &'a BindingContext,
    untyped_arrays: HashMap<usize, bool>,
    varchar_numbers: HashSet<usize>,
    /// Those of the placeholders that have been kept so far.
    kept_numbers: HashSet<usize>,
    /// One for each SELECT whose other clauses are being visited.
    bound_from_clauses: Vec<Vec<ast::TableWithJoins>>,
    bound_bytes: usize,
    has_relations: bool,
    reads_catalog: bool,
    /// The relations that the planner reads to convert the ids of objects.
    id_relations: BTreeSet<TableReference>,
}

impl VisitorMut for Binder<'_> {
    type Break = Error;

    /// As in PostgreSQL, a parameter's use in FROM precedes those in the other clauses.
    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        self.name_columns(select);
        let mut from_clause = std::mem::take(&mut select.from);
        from_clause.visit(self)?;
        self.bound_from_clauses.push(from_clause);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        select.from = self.bound_from_clauses.pop().expect("pre_visit_select has pushed it");
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        pg_catalog::bind_keyword_call(factor);
        if let TableFactor::Table { name, .. } = factor {
            self.has_relations = true;
            self.reads_catalog |= pg_catalog::is_catalog_relation(name);
        }
        if matches!(self.context.mode, BindingMode::Description | BindingMode::TypeInference) {
            remove_unbound_version(factor);
        }
        convert_to_flow(bind_result_call(factor).and_then(|()| bind_table_version(factor)))
    }

    /// An array parameter or the operand of a cast is bound before its placeholder is reached, and everything else afterwards.
    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        check_budget();
        restore_qualified_column(expr);
        self.id_relations.extend(pg_catalog::find_id_relation(expr));
        convert_to_flow(self.bind_array_comparison(expr).and_then(|()| self.bind_cast_operand(expr)))
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        convert_to_flow(self.bind_expr(expr))
    }
}

impl<'a> Binder<'a> {
    /// Gives the output columns that become literals the names that they would otherwise have.
    fn name_columns(&self, select: &mut Select) {
        for item in &mut select.projection {
            let SelectItem::UnnamedExpr(expr) = item else { continue };
            let mut inner = &*expr;
            while let Expr::Nested(operand) | Expr::Collate { expr: operand, .. } = inner {
                inner = operand;
            }
            let name = match self.context.evaluate_function(inner) {
                Ok(Some((name, _))) => name,
                _ if get_parameter_number(inner).is_some() => "?column?".into(),
                _ => continue,
            };
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) };
        }
    }

    fn bind_expr(&mut self, expr: &mut Expr) -> Result<()> {
        if let Some(parameter) = self.find_parameter(expr)? {
            if self.context.is_placeholder_kept(parameter) {
                self.kept_numbers.extend(get_parameter_number(expr));
            } else {
                *expr = match (self.build_literal(parameter)?, &parameter.value_type) {
                    (text @ Expr::Value(_), &Type::TEXT | &Type::NAME) => build_cast(text, DataType::Text),
                    (text @ Expr::Value(_), &Type::VARCHAR) => build_cast(text, DataType::Varchar(None)),
                    (literal, _) => literal,
                };
            }
        } else if let Some((_, value)) = self.context.evaluate_function(expr)? {
            *expr = match value {
                Value::Boolean(_) => Expr::value(value),
                Value::Number(..) => build_cast(Expr::value(value), DataType::Integer(None)),
                _ => build_cast(Expr::value(value), DataType::Text),
            };
        }
        Ok(())
    }

    /// A string parameter that is cast stays a quoted literal, which has the same value and can be cast to more types.
    fn bind_cast_operand(&mut self, expr: &mut Expr) -> Result<()> {
        let Expr::Cast { expr: operand, data_type, .. } = expr else { return Ok(()) };
        let Some(parameter) = self.find_parameter(skip_parentheses(operand))? else { return Ok(()) };
        if !self.context.is_placeholder_kept(parameter) {
            **operand = self.build_literal(parameter)?;
        } else if matches!(
            find_element_type(data_type),
            Some(DataType::Varchar(_) | DataType::CharacterVarying(_))
        ) {
            let number = get_parameter_number(skip_parentheses(operand));
            self.varchar_numbers.extend(number.filter(|number| !self.kept_numbers.contains(number)));
        }
        Ok(())
    }

    /// Turns the array parameter of `x = ANY($1)` or `x <> ALL($1)` into an array literal.
    fn bind_array_comparison(&mut self, expr: &mut Expr) -> Result<()> {
        let (Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, is_some: _ }
        | Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right }) = expr
        else {
            return Ok(());
        };
        let (operand, mut element_types) = split_array_casts(right);
        let Some(parameter) = self.find_parameter(operand)? else { return Ok(()) };
        // A second cast in each element of a large array would exceed the planning budget.
        let direct_type =
            element_types.last().and_then(|target| find_direct_type(&parameter.value_type, target));
        element_types.pop_if(|_| direct_type.is_some());
        let cast_element = |element| element_types.iter().rev().cloned().fold(element, build_cast);
        if let Some(number) =
            get_parameter_number(operand).filter(|_| self.context.is_placeholder_kept(parameter))
        {
            self.untyped_arrays.entry(number).or_insert(self.kept_numbers.contains(&number));
            let right =
                Box::new(cast_element(Expr::value(Value::Placeholder(format_element_placeholder(number)))));
            *expr = Expr::BinaryOp { left: left.clone(), op: BinaryOperator::Eq, right };
            return Ok(());
        }
        // A comparison with a NULL array is NULL, as is one with an array of one NULL.
        let elements = parameter.list_elements()?;
        let elements = elements.unwrap_or_else(|| Parameter::build_nulls(&[Type::UNKNOWN]));
        let elements = elements.into_iter().map(|Parameter { value_type, text }| {
            // A NULL of type `varchar` would make all elements `text`.
            let value_type = if value_type == Type::VARCHAR { Type::UNKNOWN } else { value_type };
            let value_type = direct_type.clone().unwrap_or(value_type);
            self.build_literal(&Parameter { value_type, text }).map(cast_element)
        });
        // The quoted literals of `ARRAY[...]` are `text`, and those of `[...]` have no type.
        let named = !matches!(parameter.value_type, Type::UNKNOWN | Type::VARCHAR_ARRAY);
        **right = Expr::Array(ast::Array { elem: elements.collect::<Result<_>>()?, named });
        Ok(())
    }

    fn find_parameter(&self, expr: &Expr) -> Result<Option<&'a Parameter>> {
        let Some(number) = get_parameter_number(expr) else { return Ok(None) };
        get_parameter(&self.context.parameters, number).map(Some)
    }

    fn build_literal(&mut self, Parameter { value_type, text }: &Parameter) -> Result<Expr> {
        self.bound_bytes += LITERAL_OVERHEAD_BYTES + text.as_ref().map_or(0, String::len);
        if self.bound_bytes > MAX_BOUND_BYTES {
            bail!(LimitExceeded, "the statement with its parameters exceeds {MAX_BOUND_BYTES} bytes");
        }
        let value = text.clone().map_or(Value::Null, Value::SingleQuotedString);
        let data_type = match *value_type {
            Type::TEXT | Type::VARCHAR | Type::NAME | Type::CHAR if text.is_none() => DataType::Text,
            Type::TEXT | Type::VARCHAR | Type::NAME | Type::CHAR | Type::UNKNOWN => {
                return Ok(Expr::value(value));
            }
            _ => convert_parameter_type(value_type)?,
        };
        Ok(build_cast(Expr::value(value), data_type))
    }
}

pub fn get_parameter(parameters: &[Parameter], number: usize) -> Result<&Parameter> {
    let parameter = number.checked_sub(1).and_then(|index| parameters.get(index));
    parameter.ok_or_else(|| error!(UndefinedParameter, "there is no parameter ${number}"))
}

fn convert_parameter_type(value_type: &Type) -> Result<DataType> {
    Ok(match *value_type {
        _ if let Kind::Array(element_type) = value_type.kind() => DataType::Array(
            ArrayElemTypeDef::SquareBracket(convert_parameter_type(element_type)?.into(), None),
        ),
        Type::REGCLASS => DataType::Regclass,
        Type::BPCHAR | Type::REGTYPE | Type::REGNAMESPACE => {
            DataType::Custom(vec![Ident::new(value_type.name())].into(), Vec::new())
        }
        Type::VARCHAR => DataType::Varchar(None),
        Type::TEXT | Type::NAME | Type::CHAR => DataType::Text,
        Type::BOOL => DataType::Boolean,
        Type::JSON => DataType::JSON,
        Type::JSONB => DataType::JSONB,
        Type::INT2 => DataType::SmallInt(None),
        Type::INT4 => DataType::Integer(None),
        Type::INT8 | Type::OID => DataType::BigInt(None),
        Type::FLOAT4 => DataType::Real,
        Type::FLOAT8 => DataType::DoublePrecision,
        Type::NUMERIC => DataType::Numeric(ExactNumberInfo::None),
        Type::DATE => DataType::Date,
        Type::TIME => DataType::Time(None, TimezoneInfo::None),
        Type::TIMESTAMP => DataType::Timestamp(None, TimezoneInfo::None),
        Type::TIMESTAMPTZ => DataType::Timestamp(None, TimezoneInfo::WithTimeZone),
        Type::INTERVAL => DataType::Interval { fields: None, precision: None },
        Type::BYTEA => DataType::Bytea,
        _ => bail!(Unsupported, "a parameter of type {value_type} is not supported here"),
    })
}

/// Returns the placeholder for one element of an array parameter. It has the same number, but is typed separately.
pub fn format_element_placeholder(number: usize) -> String {
    format!("$0{number}")
}

pub fn get_parameter_number(expr: &Expr) -> Option<usize> {
    match expr {
        Expr::Value(value) => match &value.value {
            Value::Placeholder(name) => name.strip_prefix('$')?.parse::<u16>().ok().map(usize::from),
            _ => None,
        },
        _ => None,
    }
}

fn skip_parentheses(expr: &Expr) -> &Expr {
    if let Expr::Nested(inner) = expr { skip_parentheses(inner) } else { expr }
}

/// Returns `expr` without its parentheses and array casts, and the element type of each cast, outermost first.
fn split_array_casts(mut expr: &Expr) -> (&Expr, Vec<DataType>) {
    let mut element_types = Vec::new();
    loop {
        expr = match expr {
            Expr::Nested(inner) => inner,
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr: inner,
                data_type,
                array,
                format: None,
            } => {
                match (data_type, array) {
                    (_, false) if let Some(element_type) = find_element_type(data_type) => {
                        element_types.push(element_type)
                    }
                    (_, true) => element_types.push(data_type.clone()),
                    // An array parameter is already text.
                    (DataType::Text | DataType::Varchar(None), false) if !element_types.is_empty() => {}
                    _ => return (expr, element_types),
                }
                inner
            }
            _ => return (expr, element_types),
        };
    }
}

/// Returns `int` for `int[]`, `int[][]` and `_int4`, which PostgreSQL takes for one type.
fn find_element_type(data_type: &DataType) -> Option<DataType> {
    match data_type {
        DataType::Array(ArrayElemTypeDef::SquareBracket(inner, _)) => {
            Some(find_element_type(inner).unwrap_or_else(|| (**inner).clone()))
        }
        DataType::Custom(name, modifiers) if modifiers.is_empty() => {
            let name = normalize_name(name.0.last()?.as_ident()?);
            Parser::new(&PostgreSqlDialect {})
                .try_with_sql(name.strip_prefix('_')?)
                .ok()?
                .parse_data_type()
                .ok()
        }
        _ => None,
    }
}

/// Returns the type `target` if reading an element of `array_type` as that type equals casting it.
fn find_direct_type(array_type: &Type, target: &DataType) -> Option<Type> {
    use DataType::*;
    let is_integer = [Type::INT2_ARRAY, Type::INT4_ARRAY, Type::INT8_ARRAY].contains(array_type);
    Some(match (target, array_type) {
        (SmallInt(None) | Int2(None), _) if is_integer => Type::INT2,
        (Int(None) | Integer(None) | Int4(None), _) if is_integer => Type::INT4,
        (BigInt(None) | Int8(None), _) if is_integer => Type::INT8,
        (Real | Float4, &Type::FLOAT4_ARRAY) => Type::FLOAT4,
        (DoublePrecision | Float8, &Type::FLOAT8_ARRAY) => Type::FLOAT8,
        (Numeric(ExactNumberInfo::None), &Type::NUMERIC_ARRAY) => Type::NUMERIC,
        (Date, &Type::DATE_ARRAY) => Type::DATE,
        (Timestamp(None, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone), &Type::TIMESTAMP_ARRAY) => {
            Type::TIMESTAMP
        }
        (Timestamp(None, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone), &Type::TIMESTAMPTZ_ARRAY) => {
            Type::TIMESTAMPTZ
        }
        _ => return None,
    })
}

pub fn build_cast(operand: Expr, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: Box::new(operand), data_type, array: false, format: None }
}
