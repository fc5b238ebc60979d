//! Records what the names and positions of a query resolve to. A view's text is resolved anew for each query, and the
//! record shows whether a change of its tables has given that text another meaning.
//!
//! The catalog stores these records, so the format of their texts must not change.

use std::collections::{BTreeSet, HashMap};
use std::ops::ControlFlow;
use std::sync::{Mutex, MutexGuard, PoisonError};

use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};
use datafusion::sql::sqlparser::ast::{self, Spanned};
use datafusion::sql::sqlparser::tokenizer::Span;
use plimsoll_expr::SqlType;

use super::macros::find_changed_macro;
use super::query::Planner;
use super::scope::{NamedValue, get_depth, list_references};

/// The part of a binding for a function whose call may have had another value in 0.5.0. A view without it keeps that value.
pub const CHANGED_CALL: &str = "changed call";

/// The calls that convert their arguments to a common type.
const PAIRING_FUNCTIONS: &[&str] = &[
    "&&",
    "<",
    "<=",
    "<>",
    "<@",
    "=",
    ">",
    ">=",
    "@>",
    "array_append",
    "array_cat",
    "array_contains",
    "array_position",
    "array_positions",
    "array_prepend",
    "array_remove",
    "array_replace",
    "between symmetric",
    "build array",
    "case",
    "coalesce",
    "contains",
    "greatest",
    "in array",
    "in each",
    "is distinct from",
    "is not distinct from",
    "least",
    "nullif",
    "simple case",
    "||",
];

/// The scalar, aggregate and window functions whose result depends on the order of their arguments' values.
const ORDERING_FUNCTIONS: &[&str] = &[
    "<",
    "<=",
    ">",
    ">=",
    "array_sort",
    "between symmetric",
    "greatest",
    "least",
    "max",
    "min",
    "mode",
    "percentile_disc",
];

/// Each is a part of a query's text, and a column that it reads. A part can have several.
pub type NameBindings = BTreeSet<(String, String)>;

/// An extension of a state's configuration, for planning one query.
#[derive(Default)]
pub struct BindingRecorder(Mutex<Recording>);

#[derive(Default)]
struct Recording {
    bindings: NameBindings,
    /// By the name of a construct that has no position in the text.
    construct_counts: HashMap<&'static str, usize>,
}

impl BindingRecorder {
    pub fn take_bindings(&self) -> NameBindings {
        std::mem::take(&mut self.lock_recording().bindings)
    }

    fn lock_recording(&self) -> MutexGuard<'_, Recording> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Recording {
    fn number_construct(&mut self, construct: &'static str) -> String {
        let count = self.construct_counts.entry(construct).or_default();
        *count += 1;
        format!("{construct} number {count}")
    }

    /// The letter case of a table's column depends on its files.
    fn add_binding(&mut self, part: &str, column: &str) {
        self.add_exact_binding(part, column.to_lowercase());
    }

    /// Tells apart the columns that have one name. `numbered_name` is from [`number_names`].
    fn add_occurrence(&mut self, part: &str, numbered_name: &str) {
        self.add_binding(&format!("the occurrence of {part}"), numbered_name);
    }

    fn add_exact_binding(&mut self, part: &str, column: String) {
        plimsoll_budget::check_budget();
        self.bindings.insert((part.into(), column));
    }
}

fn format_part(text: impl std::fmt::Display, span: Span) -> String {
    format!("{text} at {}:{}", span.start.line, span.start.column)
}

/// Returns each of `names` with its position among its namesakes, and their count.
fn number_names<'n>(names: impl Iterator<Item = &'n String>) -> Vec<String> {
    let mut counts = HashMap::<_, usize>::new();
    let positions = Vec::from_iter(names.map(|name| {
        plimsoll_budget::check_budget();
        let name = name.to_lowercase();
        (*counts.entry(name.clone()).and_modify(|count| *count += 1).or_insert(1), name)
    }));
    positions.iter().map(|(position, name)| format!("{name} ({position} of {})", counts[name])).collect()
}

/// Returns the path in lower case of each field in `sql_type`, at any depth.
fn list_field_paths(sql_type: &SqlType) -> Vec<String> {
    let SqlType::Struct(fields) = sql_type else {
        return sql_type.list_parts().into_iter().flat_map(list_field_paths).collect();
    };
    let mut paths = Vec::new();
    for (name, field_type) in fields.iter() {
        let name = name.to_lowercase();
        paths.extend(list_field_paths(field_type).into_iter().map(|path| format!("{name}.{path}")));
        paths.push(name);
    }
    paths
}

/// Returns the number of the relation of `reference` among those of its query.
fn get_relation_number(reference: &Expr) -> Option<&str> {
    let Expr::OuterReferenceColumn(_, column) = reference else { return None };
    Some(column.relation.as_ref()?.table())
}

impl Planner<'_> {
    fn record(&self, add_bindings: impl FnOnce(&mut Recording)) {
        if let Some(recorder) = self.state.config().get_extension::<BindingRecorder>() {
            add_bindings(&mut recorder.lock_recording());
        }
    }

    /// Returns `outward query count.relation number.name` for each column that `value` reads. The namesakes that a
    /// join merges with it count too, because the types of the join's sides decide which of them a merged column reads.
    fn list_sources(&self, value: &Expr) -> Vec<String> {
        let mut sources = Vec::new();
        for reference in list_references(value) {
            let Some(depth) = get_depth(reference).filter(|&depth| depth < self.levels.len()) else {
                continue;
            };
            let (inputs, distance) = (&self.levels[depth].inputs, self.get_depth() - depth);
            let Some(input) = inputs.iter().find(|input| input.value == *reference) else { continue };
            let namesakes = inputs.iter().filter(|other| other.name.eq_ignore_ascii_case(&input.name));
            let get_number = |input: &'_ NamedValue| get_relation_number(&input.value).map(String::from);
            let (own, mut others): (Vec<_>, Vec<_>) =
                namesakes.partition(|other| get_number(other) == get_number(input));
            let merged = &self.levels[depth].merged_references;
            others.retain(|other| merged.contains(reference) && merged.contains(&other.value));
            let Some(number) = get_number(input) else { continue };
            sources.push(format!("{distance}.{number}.\"{}\"", input.name));
            // If its relation has the name in several letter cases, only the exact one identifies the column.
            let unique = own.iter().all(|other| other.name == input.name).then_some(input);
            sources.extend(others.into_iter().chain(unique).filter_map(|other| {
                Some(format!("{distance}.{}.{}", get_number(other)?, other.name.to_lowercase()))
            }));
        }
        if sources.is_empty() { vec!["computed".into()] } else { sources }
    }

    /// The macros of `statement` are not yet expanded.
    pub fn record_changed_calls(&self, statement: &ast::Statement) {
        self.record(|recording| {
            _ = ast::visit_expressions(statement, |expr| {
                find_changed_macro(expr).inspect(|name| recording.add_binding(CHANGED_CALL, name));
                ControlFlow::<()>::Continue(())
            })
        });
    }

    /// `name` is an identifier, which may be qualified.
    pub fn record_name(&self, name: &ast::Expr, value: &Expr) {
        self.record(|recording| {
            let part = format_part(name, name.span());
            self.list_sources(value)
                .into_iter()
                .for_each(|source| recording.add_exact_binding(&part, source));
        });
        let mut access = value;
        while let Expr::ScalarFunction(call) = access
            && call.name() == "get field"
        {
            self.record_field_access(access);
            access = &call.args[0];
        }
    }

    /// Records that a number in a clause such as ORDER BY means the output at `index`.
    pub fn record_position(&self, index: usize) {
        self.record(|recording| {
            let (part, outputs) =
                (recording.number_construct("positional key"), &self.levels[self.get_depth()].outputs);
            self.add_output(recording, &part, &outputs[index]);
            recording.add_occurrence(&part, &number_names(outputs.iter().map(|output| &output.name))[index]);
        });
    }

    /// `ORDER BY ALL` sorts by the outputs in their order.
    pub fn record_output_order(&self) {
        self.record(|recording| {
            let construct = recording.number_construct("ORDER BY ALL");
            let outputs = &self.levels[self.get_depth()].outputs;
            let numbered_names = number_names(outputs.iter().map(|output| &output.name));
            for ((output, numbered_name), position) in outputs.iter().zip(numbered_names).zip(1..) {
                let part = format!("key {position} of {construct}");
                self.add_output(recording, &part, output);
                recording.add_occurrence(&part, &numbered_name);
            }
        });
    }

    fn add_output(&self, recording: &mut Recording, part: &str, output: &NamedValue) {
        for source in self.list_sources(&output.value) {
            recording.add_exact_binding(part, format!("{} from {source}", output.name.to_lowercase()));
        }
    }

    /// Records the relations that have the merged columns `names`, in each of the `sides` of a USING or NATURAL join.
    pub fn record_merged_columns(&self, names: &[String], sides: [&DFSchema; 2]) {
        self.record(|recording| {
            let construct = recording.number_construct("merging join");
            for input in &self.levels[self.get_depth()].inputs {
                if let Expr::OuterReferenceColumn(_, column) = &input.value
                    && names.iter().any(|name| name.eq_ignore_ascii_case(&input.name))
                    && let Some(side) = sides.iter().position(|side| side.has_column(column))
                    && let Some(number) = get_relation_number(&input.value)
                {
                    let part = format!("{} in side {} of {construct}", input.name.to_lowercase(), side + 1);
                    recording.add_binding(&part, number);
                }
            }
        });
    }

    /// `values` are the sides of a join's merged columns. If a relation has such a name in several letter cases, only the
    /// exact one identifies the column.
    pub fn record_merged_spellings(&self, values: &[Expr]) {
        self.record(|recording| {
            let (construct, inputs) =
                (recording.number_construct("USING or NATURAL join"), &self.levels[self.get_depth()].inputs);
            for reference in values.iter().flat_map(list_references) {
                let Some(number) = get_relation_number(reference) else { continue };
                let mut columns =
                    inputs.iter().filter(|input| get_relation_number(&input.value) == Some(number));
                let Some(NamedValue { name, .. }) = columns.clone().find(|input| input.value == *reference)
                else {
                    continue;
                };
                let part = format!("{} of relation {number} in {construct}", name.to_lowercase());
                recording.add_exact_binding(&part, format!("\"{name}\""));
                if columns
                    .all(|other| other.name == *name || other.name.to_lowercase() != name.to_lowercase())
                {
                    recording.add_binding(&part, "its only spelling");
                }
            }
        });
    }

    /// `names` are those of the columns that `alias` renames.
    pub fn record_column_aliases<'n>(
        &self,
        alias: Option<&ast::TableAlias>,
        names: impl Iterator<Item = &'n String> + Clone,
    ) {
        self.record(|recording| {
            let columns = alias.into_iter().flat_map(|alias| &alias.columns);
            for ((column, name), numbered_name) in columns.zip(names.clone()).zip(number_names(names)) {
                let part = format_part(format!("alias {}", column.name), column.name.span);
                recording.add_binding(&part, name);
                recording.add_occurrence(&part, &numbered_name);
            }
        });
    }

    /// A wildcard follows the columns of its relations, but a column must not move from one of them to another.
    pub fn record_wildcard(&self, span: Span, columns: &[NamedValue]) {
        self.record(|recording| {
            let inputs = &self.levels[self.get_depth()].inputs;
            if inputs.is_sorted_by(|left, right| {
                get_relation_number(&left.value) == get_relation_number(&right.value)
            }) {
                return;
            }
            for column in columns {
                let part = format_part(format!("{} of *", column.name.to_lowercase()), span);
                self.list_sources(&column.value)
                    .into_iter()
                    .for_each(|source| recording.add_exact_binding(&part, source));
            }
        });
    }

    /// A field that a wildcard expands must not move from one struct to another.
    pub fn record_expanded_fields(&self, record: &Expr, fields: &[(String, SqlType)]) {
        self.record(|recording| {
            for source in self.list_sources(record) {
                for (name, _) in fields {
                    recording.add_exact_binding(
                        &format!("expanded field {}", name.to_lowercase()),
                        source.clone(),
                    );
                }
            }
        });
    }

    /// If the root of `expr` reads a field whose struct has its name in several letter cases, only the exact one identifies it.
    pub fn record_field_access(&self, expr: &Expr) {
        self.record(|recording| {
            if let Expr::ScalarFunction(call) = expr
                && let ("get field" | "subscript of", [record, Expr::Literal(name, _)]) =
                    (call.name(), &call.args[..])
                && let (Some(Some(name)), Ok(data_type)) =
                    (name.try_as_str(), record.get_type(&DFSchema::empty()))
                && let Ok(SqlType::Struct(fields)) = SqlType::from_arrow(&data_type)
            {
                let part = format!(
                    "field {name} of {}",
                    self.list_sources(record).pop().unwrap_or_default().to_lowercase()
                );
                let namesakes = Vec::from_iter(
                    fields
                        .iter()
                        .map(|field| &field.0)
                        .filter(|other| other.to_lowercase() == name.to_lowercase()),
                );
                if let [only] = namesakes[..] {
                    recording.add_binding(&part, "its only spelling");
                    recording.add_exact_binding(&part, format!("\"{only}\""));
                } else {
                    recording.add_exact_binding(&part, format!("\"{name}\""));
                }
            }
        });
    }

    /// A set operation pairs the columns of its operands by position.
    pub fn record_column_pairs(&self, left_names: &[String], right_names: &[String]) {
        self.record(|recording| {
            let construct = recording.number_construct("set operation");
            for (left, right) in left_names.iter().zip(right_names) {
                recording.add_binding(&format!("{} of {construct}", left.to_lowercase()), right);
            }
            for (left, right) in number_names(left_names.iter()).iter().zip(number_names(right_names.iter()))
            {
                recording.add_binding(&format!("{left} of {construct}"), &right);
            }
        });
    }

    /// Records the fields that the root of `expr` pairs, if it compares or combines structs.
    pub fn record_paired_operands(&self, expr: &Expr) {
        match expr {
            // The last argument is the operator.
            Expr::ScalarFunction(call) if matches!(call.name(), "all elements" | "any element") => {
                self.record_paired_values(call.args.iter().take(2))
            }
            Expr::ScalarFunction(call) if PAIRING_FUNCTIONS.contains(&call.name()) => {
                self.record_paired_values(&call.args)
            }
            Expr::InList(test) => self.record_paired_values([&*test.expr].into_iter().chain(&test.list)),
            Expr::Between(test) => self.record_paired_values([&*test.expr, &test.low, &test.high]),
            Expr::InSubquery(InSubquery { expr: value, subquery, .. })
            | Expr::SetComparison(SetComparison { expr: value, subquery, .. }) => {
                self.record_paired_values([&**value, &Expr::ScalarSubquery(subquery.clone())])
            }
            _ => {}
        }
    }

    /// Records the order of the fields of the structs that the root of `expr` sorts, or compares by an inequality.
    pub fn record_ordered_operands(&self, expr: &Expr) {
        let (name, arguments, order_by, is_distinct) = match expr {
            Expr::ScalarFunction(call) => (call.name(), &call.args[..], &[][..], false),
            Expr::AggregateFunction(call) => {
                (call.func.name(), &call.params.args[..], &call.params.order_by[..], call.params.distinct)
            }
            Expr::WindowFunction(call) => {
                (call.fun.name(), &call.params.args[..], &call.params.order_by[..], false)
            }
            Expr::Between(test) => return self.record_ordered_value(&test.expr),
            Expr::SetComparison(test) if !matches!(test.op, Operator::Eq | Operator::NotEq) => {
                return self.record_ordered_value(&test.expr);
            }
            _ => return,
        };
        // The last argument of a comparison with the elements of an array is its operator.
        let name = match (name, arguments.last().and_then(Expr::as_literal)) {
            ("all elements" | "any element", Some(operator)) => {
                operator.try_as_str().flatten().unwrap_or(name)
            }
            _ => name,
        };
        let is_ordering = ORDERING_FUNCTIONS.contains(&name) || is_distinct && name == "array_agg";
        let keys = order_by.iter().map(|key| &key.expr);
        arguments
            .iter()
            .filter(|_| is_ordering)
            .chain(keys)
            .for_each(|value| self.record_ordered_value(value));
    }

    /// The first field in which two structs differ decides their order. The columns of `value` are references.
    pub fn record_ordered_value(&self, value: &Expr) {
        self.record(|recording| {
            let sql_type = value
                .get_type(&DFSchema::empty())
                .ok()
                .and_then(|data_type| SqlType::from_arrow(&data_type).ok());
            let paths = sql_type.as_ref().map(list_field_paths).unwrap_or_default();
            if !paths.is_empty() {
                let construct = recording.number_construct("struct ordering");
                let mut counts = HashMap::new();
                for path in &paths {
                    let (parent, name) = path.rsplit_once('.').unwrap_or(("", path));
                    let position = counts.entry(parent).and_modify(|count| *count += 1).or_insert(1);
                    recording.add_binding(&format!("field {position} of \"{parent}\" in {construct}"), name);
                }
            }
        });
    }

    /// `values` get a common type. Their columns are references.
    pub fn record_paired_values<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) {
        self.record_paired_types(
            values.into_iter().filter_map(|value| value.get_type(&DFSchema::empty()).ok()),
        )
    }

    /// The common type of structs pairs their fields by position, and a quoted literal lists them by position.
    pub fn record_paired_types(&self, types: impl IntoIterator<Item = DataType>) {
        self.record(|recording| {
            let (mut path_lists, mut has_literal) = (Vec::new(), false);
            for data_type in types {
                plimsoll_budget::check_budget();
                has_literal |= data_type == DataType::Utf8;
                let paths = SqlType::from_arrow(&data_type).map(|sql_type| list_field_paths(&sql_type));
                path_lists.extend(paths.ok().filter(|paths| !paths.is_empty()));
            }
            let Some((first_paths, others)) = path_lists.split_first() else { return };
            if others.is_empty() && !has_literal {
                return;
            }
            let construct = recording.number_construct("struct pairing");
            let mut others = Vec::from(others);
            others.dedup();
            for (index, path) in first_paths.iter().enumerate() {
                let partners = others.iter().filter_map(|paths| paths.get(index).cloned());
                let partners = Vec::from_iter(partners.chain(has_literal.then(|| index.to_string())));
                recording.add_binding(&format!("field {path} of {construct}"), &partners.join(", "));
            }
        });
    }

    /// Records that `construct` uses exactly the columns `names`, in this order.
    pub fn record_column_list(&self, construct: &'static str, names: &[String]) {
        self.record(|recording| {
            let part = recording.number_construct(construct);
            recording.add_binding(&part, &names.join(", "));
        });
    }
}
