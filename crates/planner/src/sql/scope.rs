//! The names that a FROM clause makes visible, and references to columns.
//!
//! While a query is planned, every column is a *reference*: an `OuterReferenceColumn`, which carries its type.
//! Its qualifier is the depth of its query and the number of its relation there. No enclosing query has the
//! same qualifier, so a reference means one column wherever it is copied, and equal subqueries have equal plans.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, TableReference};
use datafusion::logical_expr::expr::{Alias, Exists, InSubquery, SetComparison};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Subquery};
use plimsoll_protocol::{Result, bail};

use crate::convert_error;

const OUTPUT_MARK: &str = "output";

#[derive(Clone)]
pub struct NamedValue {
    pub name: String,
    pub value: Expr,
}

#[derive(Clone, Default)]
pub struct Scope {
    /// The columns of `*`, which are also those that an unqualified name can mean.
    pub columns: Vec<NamedValue>,
    pub relations: Vec<(TableReference, Vec<NamedValue>)>,
    /// The relations whose names are values too.
    pub whole_rows: Vec<NamedValue>,
}

impl Scope {
    pub fn append(&mut self, other: Self) -> Result<()> {
        for (name, _) in &other.relations {
            if self.relations.iter().any(|(own_name, _)| own_name.resolved_eq(name)) {
                bail!(DuplicateAlias, "table name \"{}\" specified more than once", name.table());
            }
        }
        self.columns.extend(other.columns);
        self.relations.extend(other.relations);
        self.whole_rows.extend(other.whole_rows);
        Ok(())
    }

    /// Returns the columns of each relation that `qualifier` names. An alias has no schema.
    pub fn find_relations(&self, qualifier: &TableReference) -> impl Iterator<Item = &[NamedValue]> {
        let is_match = move |name: &TableReference| {
            name.resolved_eq(qualifier) && (qualifier.schema().is_none() || name.schema().is_some())
        };
        self.relations.iter().filter(move |(name, _)| is_match(name)).map(|(_, columns)| &columns[..])
    }
}

/// Returns the end of an error message about `name`, if one of `columns` has that name in another letter case.
pub fn format_case_hint<'a>(columns: impl IntoIterator<Item = &'a NamedValue>, name: &str) -> String {
    let similar = columns.into_iter().find(|column| column.name.to_lowercase() == name.to_lowercase());
    similar.map_or_else(String::new, |column| {
        format!("; perhaps you meant \"{}\", with its letter case and double quotes", column.name)
    })
}

pub fn build_qualifier(depth: usize, relation: impl ToString) -> TableReference {
    TableReference::partial(depth.to_string(), relation.to_string())
}

/// Returns the depth of the query whose column `reference` is.
pub fn get_depth(reference: &Expr) -> Option<usize> {
    let Expr::OuterReferenceColumn(_, column) = reference else { return None };
    column.relation.as_ref()?.schema()?.parse().ok()
}

/// Returns a reference to each column of `plan`.
pub fn build_references(plan: &LogicalPlan) -> impl Iterator<Item = Expr> {
    plan.schema().iter().map(|field| Expr::OuterReferenceColumn(field.1.clone(), field.into()))
}

pub fn get_subquery(expr: &Expr) -> Option<&Subquery> {
    match expr {
        Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) => Some(subquery),
        _ => None,
    }
}

/// Returns the references in `expr`, and those of its subqueries to enclosing queries.
pub fn list_references(expr: &Expr) -> Vec<&Expr> {
    let mut references = Vec::new();
    _ = expr.apply(|expr| {
        if get_depth(expr).is_some() {
            references.push(expr);
        }
        references.extend(get_subquery(expr).into_iter().flat_map(|subquery| &subquery.outer_ref_columns));
        Ok(TreeNodeRecursion::Continue)
    });
    references
}

/// Whether `expr`, or a subquery in it, calls a function such as `random`.
pub fn is_volatile(expr: &Expr) -> bool {
    let is_match = |expr: &Expr| match expr {
        Expr::ScalarFunction(call) => plimsoll_expr::is_volatile_name(call.name()),
        _ => get_subquery(expr).is_some_and(|subquery| is_volatile_plan(&subquery.subquery)),
    };
    expr.exists(|expr| Ok(is_match(expr))).unwrap_or(true)
}

/// Marks `value` as that of the output at `index`, which as a grouping key is NULL outside its grouping sets.
pub fn mark_output(value: Expr, index: usize) -> Expr {
    Expr::Alias(Alias::new(value, Some(OUTPUT_MARK), index.to_string()))
}

/// The inverse of [`mark_output`].
pub fn get_output_index(expr: &Expr) -> Option<usize> {
    let Expr::Alias(Alias { relation: Some(relation), name, .. }) = expr else { return None };
    name.parse().ok().filter(|_| relation.table() == OUTPUT_MARK)
}

pub fn is_constant(expr: &Expr) -> bool {
    let is_variable = |expr: &Expr| {
        Ok(matches!(expr, Expr::OuterReferenceColumn(..))
            || get_subquery(expr).is_some()
            || get_output_index(expr).is_some())
    };
    !expr.exists(is_variable).unwrap_or(true) && !is_volatile(expr)
}

pub fn is_volatile_plan(plan: &LogicalPlan) -> bool {
    let stop_if_volatile = |expr: &Expr| {
        Ok(if is_volatile(expr) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    let visit_node = |node: &LogicalPlan| {
        plimsoll_budget::check_budget();
        node.apply_expressions(stop_if_volatile)
    };
    matches!(plan.apply(visit_node), Ok(TreeNodeRecursion::Stop))
}

/// A value that an operator computes, and the reference by which later operators read it.
pub struct Definition {
    pub value: Expr,
    pub reference: Expr,
}

impl Definition {
    pub fn new(value: Expr, qualifier: TableReference, index: usize) -> Result<Self> {
        let (_, field) = value.to_field(&DFSchema::empty()).map_err(convert_error)?;
        let column = Column::new(Some(qualifier), index.to_string());
        Ok(Self { value, reference: Expr::OuterReferenceColumn(field, column) })
    }

    /// Returns the value under the name of its reference.
    pub fn build_alias(&self) -> Expr {
        match &self.reference {
            Expr::OuterReferenceColumn(_, column) if self.reference != self.value => {
                self.value.clone().alias_qualified(column.relation.clone(), &column.name)
            }
            _ => self.value.clone(),
        }
    }
}

/// Adds `value` to `definitions` unless an equal one is there, and returns its reference.
pub fn add_definition(
    definitions: &mut Vec<Definition>,
    value: Expr,
    qualifier: TableReference,
) -> Result<Expr> {
    plimsoll_budget::check_budget();
    let known = definitions.iter().position(|definition| definition.value == value);
    let index = known.filter(|_| !is_volatile(&value)).unwrap_or(definitions.len());
    if index == definitions.len() {
        definitions.push(Definition::new(value, qualifier, index)?);
    }
    Ok(definitions[index].reference.clone())
}

pub fn count_references(definitions: &[Definition]) -> usize {
    definitions.iter().map(|definition| list_references(&definition.value).len()).sum()
}

pub fn reads_definition(expr: &Expr, definitions: &[Definition]) -> bool {
    let is_defined = |reference| {
        plimsoll_budget::check_budget();
        definitions.iter().any(|definition| &definition.reference == reference)
    };
    list_references(expr).into_iter().any(is_defined)
}
