//! Records what the names and positions of a query resolve to. A view's text is resolved anew for each query, and the
//! record shows whether a change of its tables has given that text another meaning.
//!
//! The catalog stores these records, so the format of their texts must not change.

use std::collections::{BTreeSet, HashMap};
use std::ops::ControlFlow;
use std::sync::{Mutex, MutexGuard, PoisonError};

use datafusion::common::DFSchema;
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::{self, Spanned};
use datafusion::sql::sqlparser::tokenizer::Span;

use super::macros::find_changed_macro;
use super::query::Planner;
use super::scope::{NamedValue, get_depth, list_references};

/// The part of a binding for a function whose call had another value in 0.5.0.
pub const CHANGED_CALL: &str = "changed call";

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

    fn add_exact_binding(&mut self, part: &str, column: String) {
        plimsoll_budget::check_budget();
        self.bindings.insert((part.into(), column));
    }
}

fn format_part(text: impl std::fmt::Display, span: Span) -> String {
    format!("{text} at {}:{}", span.start.line, span.start.column)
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

    /// Returns `outward query count.relation number.name` for each column that `value` reads. Its namesakes in the same
    /// query count too, because the types of a join's sides decide which of them a merged column reads.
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
            let (own, others): (Vec<_>, Vec<_>) =
                namesakes.partition(|other| get_number(other) == get_number(input));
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
    }

    /// Records that a number in a clause such as ORDER BY means `output`.
    pub fn record_position(&self, output: &NamedValue) {
        self.record(|recording| {
            let part = recording.number_construct("positional key");
            self.add_output(recording, &part, output);
        });
    }

    /// `ORDER BY ALL` sorts by the outputs in their order.
    pub fn record_output_order(&self) {
        self.record(|recording| {
            let construct = recording.number_construct("ORDER BY ALL");
            for (output, position) in self.levels[self.get_depth()].outputs.iter().zip(1..) {
                self.add_output(recording, &format!("key {position} of {construct}"), output);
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

    /// `names` are those of the columns that `alias` renames.
    pub fn record_column_aliases<'n>(
        &self,
        alias: Option<&ast::TableAlias>,
        names: impl Iterator<Item = &'n String>,
    ) {
        self.record(|recording| {
            for (column, name) in alias.into_iter().flat_map(|alias| &alias.columns).zip(names) {
                recording.add_binding(&format_part(format!("alias {}", column.name), column.name.span), name);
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

    /// A set operation pairs the columns of its operands by position.
    pub fn record_column_pairs(&self, left_names: &[String], right_names: &[String]) {
        self.record(|recording| {
            let construct = recording.number_construct("set operation");
            for (left, right) in left_names.iter().zip(right_names) {
                recording.add_binding(&format!("{} of {construct}", left.to_lowercase()), right);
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
