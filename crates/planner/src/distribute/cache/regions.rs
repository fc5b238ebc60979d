//! Finds the parts of a query that need no exchange if their scans are partitioned by one key.
//!
//! A relation is *local* in a key if running it on the scanned rows with one value of the key gives exactly its output
//! rows with that value. It can then run separately on any disjoint sets of keys.

use plimsoll_expr::is_lossless_cast;
use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::cache::plan::{CacheKey, CacheMode};
use plimsoll_protocol::expr::{Function, is_numeric_type};

use crate::cost::{JoinDistribution, JoinMethod, Size};
use crate::distribute::Distributor;
use crate::distribute::split_join_key;
use crate::expression::{collect_columns, get_call, is_speculatable};
use crate::relation::{ColumnId, Expr, JoinKind, Operator, PositionalExpr, Relation, Scan, WindowSpec};

/// A key with fewer values would fill the buckets unevenly.
const MIN_KEY_VALUE_COUNT: f64 = (4 * BUCKET_COUNT) as f64;
/// The tables of a replicated input have at most this part of the rows of the other input's tables.
const MAX_REPLICATED_FRACTION: f64 = 1.0 / 16.0;
/// A loop builds a replicated input's table again for each range of buckets.
const MAX_REPLICATED_ROW_COUNT: f64 = 1e4;
/// This bounds the cost of an underestimate.
const MAX_REPLICATED_TABLE_ROW_COUNT: f64 = 2e5;

/// A relation that is local in a key.
pub struct Region<'a> {
    pub root: &'a Relation,
    pub scans: Vec<RegionScan<'a>>,
    /// The join inputs that are not local. Every worker gets all their rows.
    pub replicated: Vec<&'a Relation>,
}

pub struct RegionScan<'a> {
    pub scan: &'a Scan,
    pub row_count: f64,
    pub keys: Vec<CacheKey>,
}

/// A region whose key consists of the keys at these indexes of the operator above it.
pub type KeyedRegion<'a> = (Region<'a>, Vec<usize>);

impl RegionScan<'_> {
    pub fn list_key_columns(&self) -> Vec<ColumnId> {
        self.keys.iter().map(|key| self.scan.columns[key.column].0).collect()
    }
}

impl<'a> Region<'a> {
    fn from_inputs(root: &'a Relation, inputs: impl IntoIterator<Item = Self>) -> Self {
        let mut region = Self { root, scans: Vec::new(), replicated: Vec::new() };
        for input in inputs {
            region.scans.extend(input.scans);
            region.replicated.extend(input.replicated);
        }
        region
    }

    fn has_same_scans(&self, other: &Self) -> bool {
        let [own, others] =
            [self, other].map(|region| region.scans.iter().map(|site| std::ptr::from_ref(site.scan)));
        own.eq(others)
    }
}

/// Returns the estimated rows of all tables and other leaves of `relation`.
fn count_table_rows(relation: &Relation) -> f64 {
    match &relation.operator {
        Operator::Scan(scan) => scan.table.get_estimated_row_count().max(scan.size.row_count),
        _ if relation.inputs.is_empty() => relation.row_count,
        _ => relation.inputs.iter().map(count_table_rows).sum(),
    }
}

impl Distributor<'_> {
    /// Returns the region of `relation`, if that is a join, grouping or window whose inputs are all local in its keys.
    pub(super) fn find_region<'r>(&self, relation: &'r Relation) -> Option<Region<'r>> {
        let inputs = self.find_input_regions(relation).into_iter().map(|input| Some(input?.0));
        let inputs = inputs.collect::<Option<Vec<_>>>().filter(|inputs| !inputs.is_empty())?;
        Some(Region::from_inputs(relation, inputs))
    }

    /// Returns the region of each input of a join, grouping or window. All have the same indexes of keys.
    pub(super) fn find_input_regions<'r>(&self, relation: &'r Relation) -> Vec<Option<KeyedRegion<'r>>> {
        let keys: Vec<Vec<Expr>> = match &relation.operator {
            Operator::Join { .. }
                if self.is_forced() || !(0..2).any(|side| self.is_replicable(relation, side)) =>
            {
                self.list_join_keys(relation).into_iter().map(Vec::from).collect()
            }
            Operator::Aggregate { keys, .. }
            | Operator::Window { spec: WindowSpec { partition_keys: keys, .. }, .. } => {
                keys.iter().map(|&key| vec![Expr::Column(key)]).collect()
            }
            _ => Vec::new(),
        };
        let trace_operands = |operands: &Vec<Expr>| {
            Vec::from_iter(
                relation.inputs.iter().zip(operands).map(|(input, key)| self.trace_key(input, key)),
            )
        };
        let mut traces = Vec::from_iter(keys.iter().map(trace_operands));
        let indexes = self.choose_keys(&traces);
        let combine_keys = |input: usize| {
            let mut regions = indexes.iter().filter_map(|&index| traces[index][input].take());
            let mut region = regions.next()?;
            for other in regions {
                region
                    .scans
                    .iter_mut()
                    .zip(other.scans)
                    .for_each(|(site, other)| site.keys.extend(other.keys));
            }
            Some((region, indexes.clone()))
        };
        (0..relation.inputs.len()).map(combine_keys).collect()
    }

    /// Returns indexes of `traces`, which is by key and input. Different queries should choose the same columns, so this
    /// takes them in the order of one table, and only one if that has enough values.
    fn choose_keys(&self, traces: &[Vec<Option<Region>>]) -> Vec<usize> {
        let iterate_scans = |index: usize| traces[index].iter().flatten().flat_map(|region| &region.scans);
        let count_values = |indexes: &[usize]| {
            let count_scan_values = |scan_index: usize| {
                let sites = indexes.iter().filter_map(|&index| iterate_scans(index).nth(scan_index));
                self.estimator.estimate_group_count(
                    &Vec::from_iter(sites.flat_map(RegionScan::list_key_columns)),
                    f64::MAX,
                )
            };
            (0..iterate_scans(indexes[0]).count()).map(count_scan_values).fold(0.0, f64::max)
        };
        let mut indexes =
            Vec::from_iter((0..traces.len()).filter(|&index| iterate_scans(index).next().is_some()));
        indexes.sort_by_cached_key(|&index| {
            let row_count: f64 = iterate_scans(index).map(|site| site.scan.size.row_count).sum();
            let columns = iterate_scans(index)
                .map(|site| (site.scan.table.hash_location(), site.scan.columns[site.keys[0].column].1));
            (std::cmp::Reverse(row_count as u64), columns.min())
        });
        let has_same_scans = |&left: &usize, &right: &usize| {
            traces[left].iter().zip(&traces[right]).all(|pair| match pair {
                (Some(left), Some(right)) => left.has_same_scans(right),
                (left, right) => left.is_none() && right.is_none(),
            })
        };
        let choices = indexes.chunk_by(has_same_scans).flat_map(|keys| keys.chunks(1).chain([keys]));
        let forced = indexes.chunk_by(has_same_scans).take(self.is_forced().into());
        let mut choices = choices.filter(|keys| count_values(keys) >= MIN_KEY_VALUE_COUNT).chain(forced);
        choices.next().unwrap_or_default().to_vec()
    }

    fn is_forced(&self) -> bool {
        self.cost_model.cache_mode == CacheMode::Force
    }

    /// Returns the region of `relation` if it is local in `key`.
    fn trace_key<'r>(&self, relation: &'r Relation, key: &Expr) -> Option<Region<'r>> {
        let key = self.remove_integer_casts(key);
        let column = self.find_key_column(key)?;
        let trace_input = |index: usize, value: &Expr| {
            self.trace_key(&relation.inputs[index], &key.replace_columns(&|_| value.clone()))
        };
        let is_defined = relation.operator.list_definitions().contains(&column);
        let inputs = match &relation.operator {
            Operator::Scan(scan) => {
                let column = scan.columns.iter().position(|(other, _)| *other == column)?;
                let keys =
                    vec![CacheKey { column, value: key.replace_columns(&|_| PositionalExpr::Column(0)) }];
                let scans = vec![RegionScan { scan, row_count: relation.row_count, keys }];
                return Some(Region { root: relation, scans, replicated: Vec::new() });
            }
            Operator::Map(definitions) if is_defined => {
                vec![trace_input(0, &definitions.iter().find(|(other, _)| *other == column)?.1)?]
            }
            Operator::Union(columns) => {
                let (_, sources) = columns.iter().find(|(other, _)| *other == column)?;
                let inputs = sources
                    .iter()
                    .enumerate()
                    .map(|(index, &source)| trace_input(index, &Expr::Column(source)));
                inputs.collect::<Option<_>>()?
            }
            _ if is_defined => return None,
            Operator::Join { kind, .. } => return self.trace_join(relation, *kind, key),
            Operator::Aggregate { keys, .. }
            | Operator::Window { spec: WindowSpec { partition_keys: keys, .. }, .. }
                if keys.contains(&column) =>
            {
                vec![self.trace_key(&relation.inputs[0], key)?]
            }
            Operator::Filter(_) | Operator::Map(_) | Operator::Expand { .. } => {
                vec![self.trace_key(&relation.inputs[0], key)?]
            }
            _ => return None,
        };
        Some(Region::from_inputs(relation, inputs))
    }

    fn trace_join<'r>(&self, join: &'r Relation, kind: JoinKind, key: &Expr) -> Option<Region<'r>> {
        let side = usize::from(collect_columns([key]).is_disjoint(&join.inputs[0].collect_columns()));
        // A NULL-extended row comes from the other input's rows of any key.
        if kind == JoinKind::Full || kind != JoinKind::Inner && side == 1 {
            return None;
        }
        let own = self.trace_key(&join.inputs[side], key)?;
        let is_replicable = self.is_replicable(join, 1 - side);
        let operands =
            self.list_join_keys(join).into_iter().find(|pair| self.remove_integer_casts(&pair[side]) == key);
        let other = operands.filter(|_| self.is_forced() || !is_replicable);
        if let Some(other) = other.and_then(|pair| self.trace_key(&join.inputs[1 - side], &pair[1 - side])) {
            let mut inputs = [own, other];
            inputs.rotate_left(side);
            return Some(Region::from_inputs(join, inputs));
        }
        let mut region = Region::from_inputs(join, [own]);
        region.replicated.push(&join.inputs[1 - side]);
        is_replicable.then_some(region)
    }

    /// In the order in which [`Self::lower_join`] numbers them.
    fn list_join_keys(&self, join: &Relation) -> Vec<[Expr; 2]> {
        let left_columns = join.inputs[0].collect_columns();
        let split =
            |condition| split_join_key(condition, &|column| left_columns.contains(&column), &self.types);
        join.operator.list_exprs().into_iter().filter_map(split).map(|(operands, _)| operands).collect()
    }

    /// Whether the input at `side` comes from small tables, and is best broadcast.
    fn is_replicable(&self, join: &Relation, side: usize) -> bool {
        let Operator::Join { kind, conditions } = &join.operator else { return false };
        let max_row_count = MAX_REPLICATED_FRACTION * count_table_rows(&join.inputs[1 - side]);
        if join.inputs[side].row_count > MAX_REPLICATED_ROW_COUNT
            || count_table_rows(&join.inputs[side]) > max_row_count.min(MAX_REPLICATED_TABLE_ROW_COUNT)
        {
            return false;
        }
        let columns = [0, 1].map(|index| join.inputs[index].collect_columns());
        let sizes = [0, 1].map(|index| Size {
            row_count: join.inputs[index].row_count,
            row_bytes: self.estimator.get_row_bytes(columns[index].iter().copied()),
        });
        let estimate_keys = |build: usize| {
            let row_counts = [sizes[1 - build].row_count, sizes[build].row_count];
            self.estimator
                .estimate_matches(conditions, row_counts, &|column| !columns[build].contains(&column))
        };
        let has_keys = !self.list_join_keys(join).is_empty();
        self.cost_model.choose_join_method(*kind, has_keys, sizes, [false; 2], &estimate_keys).0
            == JoinMethod { build_index: side, distribution: JoinDistribution::Broadcast }
    }

    /// Integers of all widths hash alike.
    fn remove_integer_casts<'e>(&self, key: &'e Expr) -> &'e Expr {
        match key {
            Expr::Call { function: Function::Cast, arguments, data_type }
                if let source = arguments[0].get_type(&self.types)
                    && source.is_signed_integer()
                    && data_type.is_signed_integer()
                    && is_lossless_cast(&source, data_type) =>
            {
                self.remove_integer_casts(&arguments[0])
            }
            _ => key,
        }
    }

    /// Returns the column of `key`, if `key` converts it in a way that cannot fail and depends on no session.
    fn find_key_column(&self, key: &Expr) -> Option<ColumnId> {
        let is_number = |expr: &Expr| {
            let data_type = expr.get_type(&self.types);
            data_type.is_numeric() || is_numeric_type(&data_type)
        };
        let operand = match (key, get_call(key)) {
            (Expr::Column(column), _) => return Some(*column),
            (_, Some((Function::Cast, [operand]))) if is_number(key) && is_number(operand) => operand,
            (_, Some((_, [operand])))
                if plimsoll_expr::build_equality_key(operand.clone(), &self.types) == *key =>
            {
                operand
            }
            _ => return None,
        };
        self.find_key_column(operand).filter(|_| is_speculatable(key, &self.types))
    }
}
