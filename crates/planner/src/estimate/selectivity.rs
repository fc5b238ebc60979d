//! The part of its input that a predicate or a join keeps.

use std::collections::BTreeMap;

use arrow::buffer::BooleanBuffer;
use plimsoll_protocol::expr::{Function, Scalar};
use plimsoll_protocol::runtime_filter::KeyEstimate;

use super::{ColumnEstimate, Estimator, MAX_ROW_COUNT, convert_to_number, multiply_distinct_counts};
use crate::expression::{build_comparison, collect_columns, get_call, split_key};
use crate::relation::{ColumnId, Expr, JoinKind};

const DEFAULT_SELECTIVITY: f64 = 0.3;
const DEFAULT_EQUALITY_SELECTIVITY: f64 = 0.05;
/// An anti join is rarely written if it can be expected to leave nothing.
const MIN_ANTI_JOIN_SELECTIVITY: f64 = 0.1;

/// Returns the column that `expr` is, or is a cast of.
fn find_column(expr: &Expr) -> Option<ColumnId> {
    match (expr, get_call(expr)) {
        (Expr::Column(column), _) => Some(*column),
        (_, Some((Function::Cast, [operand]))) => find_column(operand),
        _ => None,
    }
}

/// Returns the set fraction of `rows`. If none is set, the sample only bounds the estimate from other evidence.
fn measure_selectivity(rows: &BooleanBuffer, estimate_otherwise: impl FnOnce() -> f64) -> f64 {
    match rows.count_set_bits() {
        0 => estimate_otherwise().min(0.5 / rows.len() as f64),
        match_count => match_count as f64 / rows.len() as f64,
    }
}

impl Estimator {
    /// Returns the selectivity of the conjunction of `predicates`.
    pub fn estimate_selectivity(&self, predicates: &[Expr]) -> f64 {
        // By source, the sampled rows that pass, and the selectivity if the predicates were independent.
        let (mut sources, mut unsampled) = (BTreeMap::<usize, (BooleanBuffer, f64)>::new(), Vec::new());
        for predicate in predicates {
            let Some((source, rows)) = self.samples.find_matches(predicate) else {
                unsampled.push(predicate);
                continue;
            };
            let selectivity = measure_selectivity(&rows, || self.estimate_from_statistics([predicate]));
            let combine =
                |known: &mut (BooleanBuffer, f64)| *known = (&known.0 & &rows, known.1 * selectivity);
            sources.entry(source).and_modify(combine).or_insert_with(|| (rows.clone(), selectivity));
        }
        let sampled = sources.values().map(|(rows, product)| measure_selectivity(rows, || *product));
        sampled.product::<f64>() * self.estimate_from_statistics(unsampled)
    }

    fn estimate_from_statistics<'a>(&self, predicates: impl IntoIterator<Item = &'a Expr>) -> f64 {
        let mut selectivity = 1.0;
        // A lower and an upper bound on one column are not independent.
        let mut ranges = BTreeMap::<ColumnId, (f64, f64)>::new();
        for predicate in predicates {
            match self.find_range(predicate) {
                Some((column, low, high)) => {
                    let range = ranges.entry(column).or_insert((low, high));
                    *range = (range.0.max(low), range.1.min(high));
                }
                None => selectivity *= self.estimate_predicate(predicate).clamp(0.0, 1.0),
            }
        }
        let ranges = ranges.into_iter().filter_map(|(column, range)| {
            let fraction = self.get_histogram(column)?.measure_range(range);
            Some((fraction + 1.0 / self.get_distinct_count(column)).clamp(1e-6, 1.0))
        });
        selectivity * ranges.product::<f64>()
    }

    /// If `predicate` bounds a column whose own bounds are known, returns the column and the accepted range.
    pub(super) fn find_range(&self, predicate: &Expr) -> Option<(ColumnId, f64, f64)> {
        let (function, &[Expr::Column(column), Expr::Literal(ref value, _)]) = get_call(predicate)? else {
            return None;
        };
        let bound = self.get_column(column).bounds.and(convert_to_number(value))?;
        let step = f64::from(matches!(value, Scalar::Integer(_)));
        match function {
            Function::Less => Some((column, f64::MIN, bound - step)),
            Function::LessOrEqual => Some((column, f64::MIN, bound)),
            Function::Greater => Some((column, bound + step, f64::MAX)),
            Function::GreaterOrEqual => Some((column, bound, f64::MAX)),
            _ => None,
        }
    }

    fn estimate_predicate(&self, predicate: &Expr) -> f64 {
        let Some((function, arguments)) = get_call(predicate) else {
            return if matches!(predicate, Expr::Literal(Scalar::Boolean(true), _)) { 1.0 } else { 0.5 };
        };
        let estimate_term = |term: &Expr| self.estimate_selectivity(std::slice::from_ref(term));
        let columns = || arguments.iter().filter_map(find_column).map(|column| self.get_column(column));
        let equality = || {
            columns()
                .map(|column| 1.0 / column.distinct_count)
                .reduce(f64::min)
                .unwrap_or(DEFAULT_EQUALITY_SELECTIVITY)
        };
        let null_fraction = || columns().next().map_or(0.0, |column| column.null_fraction);
        match function {
            Function::And => self.estimate_selectivity(arguments),
            Function::Or => 1.0 - arguments.iter().map(|term| 1.0 - estimate_term(term)).product::<f64>(),
            Function::Not => (1.0 - estimate_term(&arguments[0])).max(DEFAULT_EQUALITY_SELECTIVITY),
            Function::Equal | Function::IsNotDistinctFrom => equality(),
            Function::NotEqual | Function::IsDistinctFrom => (1.0 - equality()).max(0.5),
            Function::In => equality() * (arguments.len() - 1) as f64,
            Function::IsNull => null_fraction().max(DEFAULT_EQUALITY_SELECTIVITY),
            Function::IsNotNull => 1.0 - null_fraction(),
            Function::Named(_) => 0.1,
            _ => DEFAULT_SELECTIVITY,
        }
    }

    /// Returns [`JoinSpec::estimates`](plimsoll_protocol::plan::JoinSpec). The arguments start with the probe input's.
    pub fn estimate_keys(&self, keys: [&[ColumnId]; 2], row_counts: [f64; 2]) -> Vec<KeyEstimate> {
        let pairs = keys[0].iter().zip(keys[1]);
        let conditions =
            Vec::from_iter(pairs.map(|(&probe, &build)| build_comparison(Function::Equal, probe, build)));
        let single_keys = conditions.chunks(1).filter(|_| conditions.len() > 1);
        let key_sets = conditions.chunks(usize::MAX).chain(single_keys);
        key_sets
            .map(|conditions| {
                self.estimate_matches(conditions, row_counts, &|column| keys[0].contains(&column))
            })
            .collect()
    }

    /// Describes the keys among `conditions`. `row_counts` starts with the probe input's.
    pub fn estimate_matches(
        &self,
        conditions: &[Expr],
        row_counts: [f64; 2],
        is_probe: &impl Fn(ColumnId) -> bool,
    ) -> KeyEstimate {
        let keys =
            Vec::from_iter(conditions.iter().filter(|term| split_key(term, is_probe).is_some()).cloned());
        let build_columns =
            Vec::from_iter(collect_columns(&keys).into_iter().filter(|&column| !is_probe(column)));
        // Footers cannot tell a unique key from a foreign key with too many values for a dictionary.
        let get_source_size = |column: &ColumnId| self.get_column(*column).get_table_row_count();
        let build_source_size = build_columns.iter().map(get_source_size).fold(0.0, f64::max);
        let probe_columns =
            Vec::from_iter(collect_columns(&keys).into_iter().filter(|&column| is_probe(column)));
        let may_be_foreign_key = self.estimate_group_count(&probe_columns, MAX_ROW_COUNT) > build_source_size;
        let hot_fractions = build_columns.iter().map(|&column| self.get_column(column).hot_fraction);
        let pair_fraction = self.estimate_join(JoinKind::Inner, &keys, row_counts, is_probe) / row_counts[0];
        let min_fraction = self.estimate_join(JoinKind::Semi, &keys, row_counts, is_probe) / row_counts[0];
        let matched_fraction = match probe_columns.iter().map(get_source_size).fold(0.0, f64::max) {
            _ if may_be_foreign_key => pair_fraction,
            // Each build row refers to a random probe row.
            probe_source_size if probe_source_size < build_source_size => {
                min_fraction.min(1.0 - (-pair_fraction).exp())
            }
            _ => min_fraction,
        };
        let unpruned_fraction = match (&probe_columns[..], &build_columns[..], &keys[..]) {
            (&[probe], &[build], [key]) if *key == build_comparison(Function::Equal, probe, build) => {
                let found = self.histograms.get(&probe).zip(self.get_column(build).bounds);
                found.map_or(1.0, |(histogram, bounds)| histogram.measure_intersecting_groups(bounds))
            }
            _ => 1.0,
        };
        KeyEstimate {
            unpruned_fraction: unpruned_fraction as f32,
            hot_build_fraction: hot_fractions.reduce(f64::min).unwrap_or(0.0) as f32,
            build_key_count: self.estimate_group_count(&build_columns, row_counts[1]) as f32,
            matched_fraction: matched_fraction.min(1.0) as f32,
            min_matched_fraction: min_fraction.min(matched_fraction).min(1.0) as f32,
        }
    }

    /// Returns the pairs of rows that agree in the keys among `conditions`. The inputs are taken to have the same hot key.
    pub fn estimate_key_pairs(
        &self,
        conditions: &[Expr],
        row_counts: [f64; 2],
        is_left: &impl Fn(ColumnId) -> bool,
    ) -> f64 {
        let keys =
            Vec::from_iter(conditions.iter().filter(|term| split_key(term, is_left).is_some()).cloned());
        let hot_fractions =
            collect_columns(&keys).into_iter().map(|column| self.get_column(column).hot_fraction);
        self.estimate_join(JoinKind::Inner, &keys, row_counts, is_left)
            .max(hot_fractions.chain(row_counts).product())
    }

    /// Returns the output rows of a join of inputs with `row_counts`.
    pub fn estimate_join(
        &self,
        kind: JoinKind,
        conditions: &[Expr],
        row_counts: [f64; 2],
        is_left: &impl Fn(ColumnId) -> bool,
    ) -> f64 {
        let (mut residual, mut keys) = (Vec::new(), BTreeMap::<[u64; 2], [ColumnEstimate; 2]>::new());
        for condition in conditions {
            let Some((left, right, _)) = split_key(condition, is_left) else {
                residual.push(condition.clone());
                continue;
            };
            let sides = [left, right].map(|operand| {
                let columns = collect_columns([operand]).into_iter().map(|column| self.get_column(column));
                columns
                    .max_by(|a, b| a.distinct_count.total_cmp(&b.distinct_count))
                    .expect("a key reads a column")
            });
            // The keys between the same two sources form one composite key.
            let combine = |known: &mut [ColumnEstimate; 2]| {
                for (known, side) in known.iter_mut().zip(sides) {
                    known.distinct_count =
                        side.source_row_count.min(known.distinct_count * side.distinct_count);
                }
            };
            keys.entry(sides.map(|side| side.source_row_count as u64)).and_modify(combine).or_insert(sides);
        }
        // The smaller table is taken to hold the primary key, and the other to use only values that it has.
        let count_values = |sides: &[ColumnEstimate; 2]| {
            let primary = usize::from(sides[1].get_table_row_count() < sides[0].get_table_row_count());
            let foreign = sides[1 - primary];
            let shared_count =
                sides[primary].distinct_count.min(foreign.distinct_count / foreign.read_fraction);
            shared_count.max(sides[primary].distinct_count.min(row_counts[primary]))
        };
        // A composite key of one source can be compared with columns of several sources.
        let count_combinations = |side: usize| {
            let counts = keys.values().map(|sides| (sides[side].get_table_row_count(), count_values(sides)));
            multiply_distinct_counts(counts)
        };
        let match_count = row_counts[1] / count_combinations(0).min(count_combinations(1))
            * self.estimate_selectivity(&residual);
        let coverage: f64 = keys
            .values()
            .map(|sides| (sides[1].distinct_count / sides[0].distinct_count).clamp(0.01, 1.0))
            .product();
        // Fewer rows than values on the foreign-key side means that a filter has removed most of those values.
        let foreign_keys =
            keys.values().filter(|sides| sides[1].get_table_row_count() >= sides[0].get_table_row_count());
        let kept_fraction =
            foreign_keys.map(|sides| row_counts[1] / sides[1].distinct_count).fold(1.0, f64::min);
        let matched_fraction = match_count.min(coverage * kept_fraction);
        let row_count = row_counts[0]
            * match kind {
                JoinKind::Inner => match_count,
                JoinKind::Left => match_count.max(1.0),
                JoinKind::Full => match_count.max(1.0).max(row_counts[1] / row_counts[0]),
                JoinKind::Semi => matched_fraction,
                JoinKind::Anti => (1.0 - matched_fraction).max(MIN_ANTI_JOIN_SELECTIVITY),
                JoinKind::Mark(_) => 1.0,
            };
        row_count.clamp(1.0, MAX_ROW_COUNT)
    }
}
