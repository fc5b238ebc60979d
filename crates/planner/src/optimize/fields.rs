//! Makes scans read the fields of structs as columns of their own.

use plimsoll_expr::SqlType;
use plimsoll_protocol::expr::{Function, Scalar};

use crate::expression::{build_bigint, build_named_call, get_call};
use crate::relation::{ColumnId, ColumnTypes, Expr, Operator, Query, Relation, Scan};

pub fn push_field_accesses(query: &mut Query) {
    if !query.types.iter().any(plimsoll_protocol::expr::is_nested_type) {
        return;
    }
    Pusher { types: &mut query.types, shared: &mut query.shared }.rewrite_relation(&mut query.root);
    let mut unvisited = &mut query.shared[..];
    while let Some(relation) = unvisited.split_off_last_mut() {
        Pusher { types: &mut query.types, shared: unvisited }.rewrite_relation(relation);
    }
}

struct Pusher<'a> {
    types: &'a mut ColumnTypes,
    shared: &'a mut [Relation],
}

/// A field of the struct in `column` or, with the function `project_parts`, of each struct in that array.
#[derive(Clone, Copy)]
struct Access<'a> {
    column: ColumnId,
    function: &'static str,
    field_index: usize,
    data_type: &'a arrow::datatypes::DataType,
}

impl Access<'_> {
    fn build_expr(self, value: Expr) -> Expr {
        build_named_call(
            self.function,
            [value, build_bigint(self.field_index as i64 + 1)],
            self.data_type.clone(),
        )
    }
}

fn list_mutable_exprs(operator: &mut Operator) -> Vec<&mut Expr> {
    match operator {
        Operator::Scan(Scan { predicates: exprs, .. })
        | Operator::Filter(exprs)
        | Operator::Join { conditions: exprs, .. } => exprs.iter_mut().collect(),
        Operator::Map(definitions) => definitions.iter_mut().map(|(_, expr)| expr).collect(),
        _ => vec![],
    }
}

impl Pusher<'_> {
    fn rewrite_relation(&mut self, relation: &mut Relation) {
        let mut exprs =
            Vec::from_iter(list_mutable_exprs(&mut relation.operator).into_iter().map(|expr| expr.clone()));
        exprs.iter_mut().for_each(|expr| self.rewrite_expr(expr, relation));
        list_mutable_exprs(&mut relation.operator)
            .into_iter()
            .zip(exprs)
            .for_each(|(expr, rewritten)| *expr = rewritten);
        relation.inputs.iter_mut().for_each(|input| self.rewrite_relation(input));
    }

    /// `expr` belongs to the operator of `relation`.
    fn rewrite_expr(&mut self, expr: &mut Expr, relation: &mut Relation) {
        let Expr::Call { function, arguments, data_type } = expr else { return };
        arguments.iter_mut().for_each(|argument| self.rewrite_expr(argument, relation));
        let is_named =
            |function: &Function, name| matches!(function, Function::Named(own_name) if own_name == name);
        let (true, [record, Expr::Literal(Scalar::Integer(position), _)]) =
            (is_named(function, "get_field"), &arguments[..])
        else {
            return;
        };
        let build_access =
            |column| Access { column, function: "get_field", field_index: *position as usize - 1, data_type };
        let replacement = match (record, get_call(record)) {
            (&Expr::Column(column), _) => self.expose_field(relation, build_access(column)).map(Expr::Column),
            (_, Some((inner, [Expr::Column(array), subscript]))) if is_named(inner, "get_part") => {
                let fields = self.expose_repeated_field(relation, build_access(*array));
                fields.map(|fields| {
                    build_named_call("get_part", [Expr::Column(fields), subscript.clone()], data_type.clone())
                })
            }
            _ => None,
        };
        if let Some(replacement) = replacement {
            *expr = replacement;
        }
    }

    /// Makes the operator that defines the struct define the field too, unless an operator above it would drop that.
    fn expose_field(&mut self, relation: &mut Relation, access: Access) -> Option<ColumnId> {
        plimsoll_budget::check_budget();
        match &mut relation.operator {
            Operator::Scan(Scan { table, columns, .. }) => {
                let index = table.find_field_column(*find_source(columns, access)?, access.field_index)?;
                Some(self.define_once(columns, index, access))
            }
            Operator::ReadShared { index, columns, .. } => {
                let (body, shared) = self.shared[..=*index].split_last_mut()?;
                let column = *find_source(columns, access)?;
                let source =
                    Pusher { types: self.types, shared }.expose_field(body, Access { column, ..access })?;
                Some(self.define_once(columns, source, access))
            }
            Operator::Union(columns) => {
                let expose_source = |(&column, input): (&ColumnId, &mut Relation)| {
                    (self.expose_field(input, Access { column, ..access })).unwrap_or_else(|| {
                        self.types.compute_column(input, access.build_expr(Expr::Column(column)))
                    })
                };
                let sources = find_source(columns, access)?
                    .iter()
                    .zip(&mut relation.inputs)
                    .map(expose_source)
                    .collect();
                Some(self.define_once(columns, sources, access))
            }
            Operator::Unnest { elements, has_equal_lengths: true, .. }
                if let Some(&array) = find_source(elements, access) =>
            {
                let fields =
                    self.expose_repeated_field(&mut relation.inputs[0], Access { column: array, ..access })?;
                Some(self.define_once(elements, fields, access))
            }
            // A lateral subquery reads a copy of the outer column.
            Operator::Map(definitions)
                if let Some(&Expr::Column(column)) = find_source(definitions, access) =>
            {
                self.expose_field(&mut relation.inputs[0], Access { column, ..access })
            }
            Operator::Aggregate { .. } => None,
            _ => relation.inputs.iter_mut().find_map(|input| self.expose_field(input, access)),
        }
    }

    /// Like [`Self::expose_field`], for the elements of the array in `access.column`.
    fn expose_repeated_field(&mut self, relation: &mut Relation, access: Access) -> Option<ColumnId> {
        let data_type =
            &SqlType::Array(SqlType::from_arrow(access.data_type).ok()?.into()).get_physical_type();
        self.expose_field(relation, Access { function: "project_parts", data_type, ..access })
    }

    fn define_once<T: PartialEq>(
        &mut self,
        columns: &mut Vec<(ColumnId, T)>,
        source: T,
        access: Access,
    ) -> ColumnId {
        let index = columns.iter().position(|(_, other)| *other == source).unwrap_or_else(|| {
            columns.push((self.types.add_column(access.data_type.clone()), source));
            columns.len() - 1
        });
        columns[index].0
    }
}

fn find_source<'a, T>(columns: &'a [(ColumnId, T)], access: Access) -> Option<&'a T> {
    columns.iter().find(|(column, _)| *column == access.column).map(|(_, source)| source)
}
