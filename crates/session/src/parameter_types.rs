//! The types of parameters that a client leaves to the server. Drivers encode each value for the type reported.

use std::collections::HashSet;
use std::ops::{ControlFlow, RangeFrom};
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast::{self, SelectItem, SetExpr, TableFactor, Visit, Visitor};
use datafusion::sql::sqlparser::tokenizer::Token;
use plimsoll_expr::{IdType, SqlType};
use plimsoll_pgformat::{Kind, Parameter, Type, get_postgres_type};
use plimsoll_planner::{infer_parameter_types, run_planning_task};
use plimsoll_protocol::{ErrorKind, Result};

use crate::binding::{BindingMode, BoundQuery, count_parameters, format_element_placeholder};
use crate::command::Insertion;
use crate::parser::tokens::tokenize;
use crate::pg_catalog::type_lookup::replace_type_lookup;
use crate::resolver::{Purpose, Resolver};
use crate::uploads::bind_returning;
use crate::{Command, Session, Statement};

/// The columns of a result whose precision and scale may depend on the value of a parameter.
#[derive(Clone, Debug, Default)]
pub struct ParameterizedColumns {
    indexes: Arc<[usize]>,
    /// From this index on, all columns count.
    open_range: Option<RangeFrom<usize>>,
}

impl ParameterizedColumns {
    pub(crate) fn analyze_query(mut tree: Box<ast::Query>) -> Self {
        let items = match &mut *tree.body {
            SetExpr::Select(select) => std::mem::take(&mut select.projection),
            _ => Vec::new(),
        };
        if tree.visit(&mut OutputParameterFinder).is_break() {
            return Self { open_range: Some(0..), ..Self::default() };
        }
        let indexes: Arc<[_]> =
            (0..items.len()).filter(|&index| count_parameters(&items[index]) > 0).collect();
        // The index of an item is that of its column only up to the first wildcard.
        let is_wildcard =
            |item: &_| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
        let wildcard_index = items.iter().position(is_wildcard).filter(|index| indexes.last() >= Some(index));
        Self { indexes, open_range: wildcard_index.map(|index| index..) }
    }

    pub(crate) fn include_all_if_any(&mut self) {
        self.open_range = (self.open_range.is_some() || !self.indexes.is_empty()).then_some(0..);
    }

    pub fn contains_index(&self, index: usize) -> bool {
        self.indexes.binary_search(&index).is_ok()
            || self.open_range.as_ref().is_some_and(|range| range.contains(&index))
    }
}

impl Statement {
    pub fn get_parameterized_columns(&self) -> ParameterizedColumns {
        let query = match &self.command {
            Command::Insert(insertion) => insertion.returning.as_deref(),
            other => other.get_query(),
        };
        query.map(|query| query.parameterized_columns.clone()).unwrap_or_default()
    }
}

/// Stops at a parameter in a select list, in `VALUES` or in a table function, at any depth.
struct OutputParameterFinder;

fn find_parameter(node: &impl Visit) -> ControlFlow<()> {
    if count_parameters(node) > 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}

impl Visitor for OutputParameterFinder {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        let mut operands = vec![&*query.body];
        while let Some(operand) = operands.pop() {
            match operand {
                SetExpr::SetOperation { left, right, .. } => operands.extend([&**left, &**right]),
                SetExpr::Select(select) => find_parameter(&select.projection)?,
                SetExpr::Query(_) => {}
                other => find_parameter(other)?,
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        match factor {
            TableFactor::Derived { .. } | TableFactor::NestedJoin { .. } => ControlFlow::Continue(()),
            other => find_parameter(other),
        }
    }
}

impl Session {
    /// Replaces each `Type::UNKNOWN` by the type that the parameter's context implies, or by `text`.
    /// If the statement cannot be planned without values, a scalar stays unknown, and so binds as a quoted literal.
    pub async fn infer_parameter_types(&self, statement: &Statement, types: &mut [Type]) -> Result<()> {
        self.service.refresh_identity(&self.identity)?;
        let declared_types = types.to_vec();
        self.infer_query_types(statement, types).await?;
        match &statement.command {
            Command::Insert(insertion) => self.infer_returning_types(insertion, &declared_types, types).await,
            _ => Ok(()),
        }
    }

    /// Replaces the `types` of the parameters that only the `RETURNING` list has, and whose `declared_types` are unknown.
    async fn infer_returning_types(
        &self,
        insertion: &Insertion,
        declared_types: &[Type],
        types: &mut [Type],
    ) -> Result<()> {
        let Some(returning) = insertion.returning.as_ref().filter(|query| query.parameter_count > 0) else {
            return Ok(());
        };
        let source_numbers =
            HashSet::<usize>::from_iter(tokenize(&insertion.query.sql)?.filter_map(|token| {
                if let (Token::Placeholder(name), _) = token { name.get(1..)?.parse().ok() } else { None }
            }));
        for (index, declared_type) in declared_types.iter().enumerate() {
            if !source_numbers.contains(&(index + 1)) {
                types[index] = declared_type.clone();
            }
        }
        if !types.contains(&Type::UNKNOWN) {
            return Ok(());
        }
        let (resolver, nulls) = (Resolver::new(self, Purpose::Describe)?, Parameter::build_nulls(types));
        let target = self.resolve_target(&resolver, &insertion.target, insertion.get_privileges()).await?;
        self.register_inserted_rows(&resolver, &target, Default::default()).await?;
        let query = bind_returning(&resolver, returning, &nulls, &target, BindingMode::TypeInference).await;
        infer_bound_types(&resolver, query, types).await
    }

    async fn infer_query_types(&self, statement: &Statement, types: &mut [Type]) -> Result<()> {
        let Some(query) = statement.command.get_query().filter(|_| types.contains(&Type::UNKNOWN)) else {
            return Ok(());
        };
        if replace_type_lookup(&query.sql).is_some() {
            types.fill(Type::OID_ARRAY);
            return Ok(());
        }
        let (resolver, nulls) = (Resolver::new(self, Purpose::Describe)?, Parameter::build_nulls(types));
        if let Command::Insert(insertion @ Insertion { literal_rows: Some(rows), .. }) = &statement.command {
            return rows
                .infer_parameter_types(&resolver, &self.describe_target(&resolver, insertion).await?, types)
                .await;
        }
        let binding = async {
            let mut query = resolver.bind_sql(&query.sql, &nulls, BindingMode::TypeInference).await?;
            if let Command::Insert(insertion) = &statement.command {
                query.insertion_target = Some(self.describe_target(&resolver, insertion).await?.insertion);
            }
            if let Command::ChangeRows(change) = &statement.command {
                query.insertion_target = Some(self.resolve_change(&resolver, change).await?.insertion);
            }
            Ok(query)
        };
        infer_bound_types(&resolver, binding.await, types).await
    }
}

/// Replaces each unknown one of `types` by that of its placeholder in `query`.
async fn infer_bound_types(
    resolver: &Resolver<'_>,
    query: Result<BoundQuery>,
    types: &mut [Type],
) -> Result<()> {
    let untyped_arrays = query.as_ref().map(|query| query.untyped_arrays.clone()).unwrap_or_default();
    let varchar_numbers = query.as_ref().map(|query| query.varchar_numbers.clone()).unwrap_or_default();
    let planning = async { resolver.plan_query(query?).await };
    let inferred = match planning.await {
        Ok(plan) => Some(run_planning_task(&resolver.state, move |_, _| infer_parameter_types(&plan)).await?),
        Err(error) if error.kind == ErrorKind::OutOfMemory => return Err(error),
        // A query that cannot be planned with placeholders may well be with values.
        Err(_) => None,
    };
    for (value_type, number) in
        types.iter_mut().zip(1..).filter(|(value_type, _)| **value_type == Type::UNKNOWN)
    {
        // Unlike those of a `text`, the trailing spaces of a `varchar` do not count beside a `char(n)`.
        let restore_varchar = |inferred_type: Type| match inferred_type {
            Type::TEXT_ARRAY if varchar_numbers.contains(&number) => Type::VARCHAR_ARRAY,
            other => other,
        };
        let find_type = |placeholder: String| inferred.as_ref()?.get(&placeholder);
        let data_type = match (find_type(format!("${number}")), untyped_arrays.get(&number)) {
            (data_type, None) => data_type,
            (Some(array), Some(true)) if matches!(get_postgres_type(array).kind(), Kind::Array(_)) => {
                *value_type = restore_varchar(get_postgres_type(array));
                continue;
            }
            _ => find_type(format_element_placeholder(number)),
        };
        let data_type = data_type.cloned().unwrap_or(DataType::Utf8View);
        *value_type = match (SqlType::from_arrow(&data_type), untyped_arrays.contains_key(&number)) {
            (Ok(SqlType::Id(_)), true) => Type::TEXT_ARRAY,
            // Beside a `char(n)`, the trailing spaces of a `varchar` do not count either.
            (Ok(SqlType::Bpchar | SqlType::Varchar), true) => Type::VARCHAR_ARRAY,
            // The elements of this type bind as quoted literals.
            (_, true) if inferred.is_none() => Type::VARCHAR_ARRAY,
            (_, true) => restore_varchar(get_postgres_type(&DataType::new_list(data_type, true))),
            _ if inferred.is_none() => Type::UNKNOWN,
            (Ok(SqlType::Bpchar), _) => Type::BPCHAR,
            (Ok(SqlType::Varchar), _) => Type::VARCHAR,
            (Ok(SqlType::Id(IdType::Relation)), _) => Type::REGCLASS,
            (Ok(SqlType::Id(IdType::Type)), _) => Type::REGTYPE,
            (Ok(SqlType::Id(IdType::Schema)), _) => Type::REGNAMESPACE,
            _ => restore_varchar(get_postgres_type(&data_type)),
        };
    }
    Ok(())
}
