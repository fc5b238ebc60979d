//! The columns of a FROM clause. USING and NATURAL become ON, because DataFusion takes a merged column from
//! whichever side comes first, even where an outer join has set it to NULL.

use arrow::datatypes::{DataType, FieldRef};
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Expr, JoinConstraint, JoinOperator, TableFactor,
};
use plimsoll_expr::{get_common_type, get_engine_type, get_type_name};
use plimsoll_protocol::{Result, bail};

use super::rewrite::Rewriter;
use super::syntax::{build_binary, fill_expr, normalize_name, quote_name};

#[derive(Clone)]
pub struct InputColumn {
    pub name: String,
    pub value: Expr,
    data_type: DataType,
}

#[derive(Default)]
pub struct InputColumns {
    /// The columns of `*`, which are also those that an unqualified name can mean.
    pub visible: Vec<InputColumn>,
    /// The columns of each relation, by its name.
    pub relations: Vec<(String, Vec<InputColumn>)>,
    pub merged_names: Vec<String>,
}

impl InputColumns {
    fn append(&mut self, other: Self) {
        self.visible.extend(other.visible);
        self.relations.extend(other.relations);
        self.merged_names.extend(other.merged_names);
    }

    pub fn find_unique(&self, name: &str) -> Option<usize> {
        let mut matches = self.visible.iter().enumerate().filter(|(_, column)| column.name == name);
        matches.next().filter(|_| matches.next().is_none()).map(|(index, _)| index)
    }

    /// Replaces `expr` by its value if it names a merged column.
    pub fn resolve_merged_name(&self, expr: &mut Expr) {
        if let Some(name) = super::syntax::get_bare_name(expr).filter(|name| self.merged_names.contains(name))
            && let Some(index) = self.find_unique(&name)
        {
            *expr = self.visible[index].value.clone();
        }
    }
}

fn get_constraint(operator: &mut JoinOperator) -> Option<&mut JoinConstraint> {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    match operator {
        Join(constraint)
        | Inner(constraint)
        | Left(constraint)
        | LeftOuter(constraint)
        | Right(constraint)
        | RightOuter(constraint)
        | FullOuter(constraint) => Some(constraint),
        _ => None,
    }
}

pub fn has_merged_columns(table: &mut ast::TableWithJoins) -> bool {
    let is_nested = |factor: &mut TableFactor| match factor {
        TableFactor::NestedJoin { table_with_joins, .. } => has_merged_columns(table_with_joins),
        _ => false,
    };
    is_nested(&mut table.relation)
        || table.joins.iter_mut().any(|join| {
            matches!(
                get_constraint(&mut join.join_operator),
                Some(JoinConstraint::Using(_) | JoinConstraint::Natural)
            ) || is_nested(&mut join.relation)
        })
}

/// Lists the columns of `from`, and rewrites its USING and NATURAL.
pub fn resolve_from(rewriter: &Rewriter, from: &mut [ast::TableWithJoins]) -> Result<InputColumns> {
    let mut columns = InputColumns::default();
    for table in from {
        let mut joined = resolve_factor(rewriter, &mut table.relation)?;
        for join in &mut table.joins {
            let right = resolve_factor(rewriter, &mut join.relation)?;
            joined = resolve_join(joined, right, &mut join.join_operator)?;
        }
        columns.append(joined);
    }
    Ok(columns)
}

fn get_qualifier(factor: &TableFactor) -> Option<String> {
    match factor {
        TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. } => {
            Some(normalize_name(&alias.name))
        }
        TableFactor::Table { name, args: None, .. } => name.0.last()?.as_ident().map(normalize_name),
        _ => None,
    }
}

/// Whether `expr` is a column that, by its form alone, belongs to an outer query and not to `from`.
pub fn is_outer_column(expr: &Expr, from: &[ast::TableWithJoins]) -> bool {
    let mut factors =
        from.iter().flat_map(|table| table.joins.iter().map(|join| &join.relation).chain([&table.relation]));
    match expr {
        Expr::Identifier(_) => from.is_empty(),
        Expr::CompoundIdentifier(parts) if parts.len() == 2 => factors.all(|factor| {
            get_qualifier(factor).is_some_and(|qualifier| qualifier != normalize_name(&parts[0]))
        }),
        _ => false,
    }
}

fn resolve_factor(rewriter: &Rewriter, factor: &mut TableFactor) -> Result<InputColumns> {
    if let TableFactor::NestedJoin { table_with_joins, alias: None } = factor {
        return resolve_from(rewriter, std::slice::from_mut(table_with_joins));
    }
    let Some(qualifier) = get_qualifier(factor) else {
        bail!(Unsupported, "{factor} is not supported in a FROM clause that has USING or NATURAL");
    };
    let build_column = |field: &FieldRef| InputColumn {
        name: field.name().clone(),
        value: Expr::CompoundIdentifier(vec![quote_name(&qualifier), quote_name(field.name())]),
        data_type: field.data_type().clone(),
    };
    let visible: Vec<_> = rewriter.list_fields(factor)?.iter().map(build_column).collect();
    Ok(InputColumns { relations: vec![(qualifier, visible.clone())], visible, merged_names: vec![] })
}

/// Types of one class give the same values in every expression, so a merged column can stay a plain column.
fn get_type_class(data_type: &DataType) -> Option<&'static str> {
    let data_type = get_engine_type(data_type).ok()?;
    Some(if data_type.is_integer() { "integer" } else { get_type_name(&data_type) })
}

fn resolve_join(
    mut left: InputColumns,
    mut right: InputColumns,
    operator: &mut JoinOperator,
) -> Result<InputColumns> {
    // The second template gives the chosen side the common type of both.
    let templates = match operator {
        JoinOperator::FullOuter(_) => ["coalesce($1, $2)"; 2],
        JoinOperator::Right(_) | JoinOperator::RightOuter(_) => ["$2", "CASE WHEN true THEN $2 ELSE $1 END"],
        _ => ["$1", "CASE WHEN true THEN $1 ELSE $2 END"],
    };
    let mut constraint = get_constraint(operator);
    let names: Option<Vec<String>> = match constraint.as_deref() {
        Some(JoinConstraint::Using(names)) => Some(
            names
                .iter()
                .flat_map(|name| &name.0)
                .filter_map(|part| part.as_ident())
                .map(normalize_name)
                .collect(),
        ),
        Some(JoinConstraint::Natural) => {
            let names = left.visible.iter().map(|column| column.name.clone());
            Some(names.filter(|name| right.visible.iter().any(|column| column.name == *name)).collect())
        }
        _ => None,
    };
    let mut joined = InputColumns::default();
    let mut condition = Expr::value(ast::Value::Boolean(true));
    for name in names.iter().flatten() {
        let (Some(left_index), Some(right_index)) = (left.find_unique(name), right.find_unique(name)) else {
            bail!(UndefinedColumn, "column \"{name}\" of USING or NATURAL must be in each side exactly once");
        };
        let sides = [left.visible.remove(left_index), right.visible.remove(right_index)];
        let [left_type, right_type] = sides.each_ref().map(|side| &side.data_type);
        let data_type = get_common_type(left_type, right_type).unwrap_or(DataType::Null);
        let template = templates[usize::from(get_type_class(left_type) != get_type_class(right_type))];
        let values = sides.map(|side| side.value);
        joined.visible.push(InputColumn {
            name: name.clone(),
            value: fill_expr(template, &values)?,
            data_type,
        });
        joined.merged_names.push(name.clone());
        condition = build_binary(condition, BinaryOperator::And, fill_expr("$1 = $2", &values)?);
    }
    joined.append(left);
    joined.append(right);
    match &mut constraint {
        Some(constraint) if names.is_some() => **constraint = JoinConstraint::On(condition),
        Some(JoinConstraint::On(condition)) => {
            super::syntax::visit_own_exprs(condition, |expr| joined.resolve_merged_name(expr))
        }
        _ => {}
    }
    Ok(joined)
}
