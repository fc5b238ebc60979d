//! One `ReadCache` node on one worker: which stored rows it takes from each range of buckets.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use arrow::datatypes::DataType;
use parking_lot::Mutex;
use plimsoll_cache::{CacheReader, RangeReader, ReadSpec, Section};
use plimsoll_operators::Context;
use plimsoll_operators::buckets::{KeyHasher, get_bucket};
use plimsoll_operators::evaluation::Evaluation;
use plimsoll_operators::pipeline::{Operator, Output, Source, Step};
use plimsoll_page::{Batch, CodedBatch, ValueRange};
use plimsoll_protocol::Result;
use plimsoll_protocol::cache::piece::BucketSet;
use plimsoll_protocol::cache::plan::{CacheRead, CachedInput, CachedRows};
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_scan::prune::{Domain, Pruner, ValueSet};
use plimsoll_scan::{Conjunct, RuntimeFilters};

use super::ExecutionState;
use super::pipeline::{Pipeline, PipelineNode};

pub struct CacheScan {
    execution: Arc<ExecutionState>,
    context: Arc<Context>,
    read: CacheRead,
    /// Reads the natural sections for ordinary rows, and the spread sections for hot rows.
    reader: Arc<CacheReader>,
    /// The buckets whose natural sections may have hot rows, because some segment did not spread their key.
    mixed_buckets: BucketSet,
    /// Reads `mixed_buckets` for hot rows. The scan of the ordinary rows counts them as its own stored rows.
    mixed_reader: Option<Arc<CacheReader>>,
    hasher: KeyHasher,
    /// In pipeline order. All emit the scan's output columns.
    filters: Vec<PipelineNode>,
    reported_bytes: AtomicU64,
}

impl CacheScan {
    /// Fails unless the cache holds all pieces of `owned_buckets`.
    pub fn new(
        execution: &Arc<ExecutionState>,
        context: &Arc<Context>,
        read: CacheRead,
        owned_buckets: &BucketSet,
    ) -> Result<Arc<Self>> {
        let plan = &execution.spec.plan;
        let (input, scan) = (&plan.cached_inputs[read.input], &plan.scans[read.scan]);
        let types = Vec::from_iter(scan.columns.iter().map(|column| column.data_type.clone()));
        let conjuncts = Conjunct::split_filter(scan)?;
        let may_match = |bounds: &[Option<ValueRange>]| {
            let pruner =
                Pruner { types: &types, domains: &Vec::from_iter(bounds.iter().map(convert_bounds)) };
            conjuncts.iter().all(|conjunct| pruner.bound_predicate(&conjunct.expr).may_be_true)
        };
        let create_reader = |buckets: &BucketSet| {
            let spec = ReadSpec {
                coverage: input.coverage.clone(),
                columns: (0..types.len()).collect(),
                types: types.clone(),
                buckets: buckets.clone(),
            };
            CacheReader::new(&execution.config.partition_cache, context, spec, &may_match)
        };
        let mixed_buckets = list_mixed_buckets(input).compute_intersection(owned_buckets);
        let mut filters = Vec::new();
        if let Some(predicate) = build_predicate(&conjuncts) {
            let filter = Evaluation::create_filter(context, &predicate, &types, scan.output.clone())?;
            filters.push(PipelineNode::new_streaming(Arc::new(filter), context));
        }
        let runtime_filters = execution.runtime_filters.lock().get_scan_filters(read.scan).take_filters();
        if runtime_filters.has_key_filters() {
            let filter = KeyFilter { filters: runtime_filters, scan_columns: scan.output.clone() };
            filters.push(PipelineNode::new_streaming(Arc::new(filter), context));
        }
        filters.iter_mut().for_each(|filter| filter.is_input_counted = false);
        Ok(Arc::new(Self {
            execution: execution.clone(),
            context: context.clone(),
            read,
            reader: create_reader(owned_buckets)?,
            mixed_reader: (read.rows == CachedRows::Hot && !mixed_buckets.is_empty())
                .then(|| create_reader(&mixed_buckets))
                .transpose()?,
            mixed_buckets,
            hasher: KeyHasher::new(&input.keys, &types)?,
            filters,
            reported_bytes: 0.into(),
        }))
    }

    /// Returns the pipeline through which the rows of a [`RangeScan`] reach `output`.
    pub fn prepend_filters(&self, output: &Pipeline, output_types: &[DataType]) -> Pipeline {
        self.filters
            .iter()
            .rfold(output.clone(), |output, filter| output.prepend(filter.clone(), output_types))
    }

    /// `buckets` must be owned, and disjoint from those of other calls. It does no I/O.
    pub fn open_range(self: &Arc<Self>, buckets: &BucketSet) -> Arc<RangeScan> {
        let mixed_buckets = buckets.compute_intersection(&self.mixed_buckets);
        let mixed_reader = self.mixed_reader.as_ref().unwrap_or(&self.reader);
        Arc::new(RangeScan {
            scan: self.clone(),
            rows: match self.read.rows {
                CachedRows::Ordinary => {
                    self.reader.open_range(&buckets.compute_difference(&mixed_buckets), Section::Natural)
                }
                CachedRows::Hot => self.reader.open_range(buckets, Section::Spread),
            },
            mixed_rows: (!mixed_buckets.is_empty())
                .then(|| mixed_reader.open_range(&mixed_buckets, Section::Natural)),
            successor: Mutex::default(),
        })
    }

    /// Publishes the readers' figures after a step.
    fn update_counters(&self) {
        let (counters, row_count) = (&self.context.counters, self.reader.get_counters().stored_row_count);
        counters.stored_row_count.fetch_max(row_count, Relaxed);
        counters.completed_input_count.fetch_max(row_count, Relaxed);
        let readers = self.mixed_reader.iter().chain([&self.reader]);
        let bytes = readers.map(|reader| reader.get_counters().read_bytes).sum::<u64>();
        let added_bytes = bytes.saturating_sub(self.reported_bytes.fetch_max(bytes, Relaxed));
        self.execution.cache_read_bytes.fetch_add(added_bytes, Relaxed);
    }
}

fn list_mixed_buckets(input: &CachedInput) -> BucketSet {
    let is_always_spread = |hash: u64| {
        input.coverage.segments.iter().all(|segment| segment.hot_keys.iter().any(|key| key.hash == hash))
    };
    input.hot_hashes.iter().copied().filter(|&hash| !is_always_spread(hash)).map(get_bucket).collect()
}

fn convert_bounds(bounds: &Option<ValueRange>) -> Domain {
    bounds.map_or(Domain::UNKNOWN, |ValueRange { min, max, has_nulls }| Domain {
        may_be_null: has_nulls,
        values: match min <= max {
            true => ValueSet::Between(Scalar::Integer(min), Scalar::Integer(max)),
            false => ValueSet::Empty,
        },
    })
}

/// As in a scan of files, a conjunct that can fail sees only the rows for which all earlier ones are true.
fn build_predicate(conjuncts: &[Conjunct]) -> Option<Expr> {
    let (last, guards) = conjuncts.split_last()?;
    if guards.is_empty() {
        return Some(last.expr.clone());
    }
    let build_guard = |guard: &Conjunct| match last.is_pure {
        true => guard.expr.clone(),
        false => {
            let otherwise = Expr::Literal(Scalar::Boolean(false), DataType::Boolean);
            Expr::build_call(Function::Coalesce, vec![guard.expr.clone(), otherwise], DataType::Boolean)
        }
    };
    let arguments = guards.iter().map(build_guard).chain([last.expr.clone()]);
    Some(Expr::build_call(Function::And, arguments.collect(), DataType::Boolean))
}

/// Applies Bloom filters to a scan's output.
struct KeyFilter {
    filters: RuntimeFilters,
    /// By input column, its index in the scan's columns.
    scan_columns: Vec<usize>,
}

impl Operator for KeyFilter {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        output.emit(self.filters.filter_batch(batch.into(), &self.scan_columns)?.into_batch())
    }

    fn accepts_codes(&self) -> bool {
        true
    }

    fn push_coded(&self, batch: CodedBatch, output: &mut dyn Output) -> Result<()> {
        output.emit_coded(self.filters.filter_batch(batch, &self.scan_columns)?)
    }
}

/// The rows of one range of buckets, before [`CacheScan::prepend_filters`]. One lane reads it.
pub struct RangeScan {
    pub scan: Arc<CacheScan>,
    /// The scan takes all of these.
    rows: Arc<RangeReader>,
    /// The scan selects among these by their hashes.
    mixed_rows: Option<Arc<RangeReader>>,
    /// The rows that a lane will probably need next. The first step starts their reads.
    pub successor: Mutex<Weak<Self>>,
}

impl Source for RangeScan {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        let (scan, successor) = (&*self.scan, std::mem::take(&mut *self.successor.lock()));
        if let Some(successor) = successor.upgrade() {
            self.rows.start_reads()?;
            successor.scan.context.owner.run(|| successor.rows.start_reads())?;
        }
        let mut step = self.rows.step(&mut RowSelector { scan, is_mixed: false, output })?;
        if let (Step::Finished, Some(rows)) = (step, &self.mixed_rows) {
            step = rows.step(&mut RowSelector { scan, is_mixed: true, output })?;
        }
        scan.update_counters();
        Ok(step)
    }

    fn get_max_row_bytes(&self) -> usize {
        self.mixed_rows.iter().chain([&self.rows]).map(|rows| rows.get_max_row_bytes()).fold(0, usize::max)
    }
}

/// Drops the stored rows that belong to the other [`CachedRows`].
struct RowSelector<'a> {
    scan: &'a CacheScan,
    is_mixed: bool,
    output: &'a mut dyn Output,
}

impl Output for RowSelector<'_> {
    fn emit(&mut self, batch: Batch) -> Result<()> {
        self.emit_coded(batch.into())
    }

    fn emit_coded(&mut self, mut batch: CodedBatch) -> Result<()> {
        let (plan, read) = (&self.scan.execution.spec.plan, self.scan.read);
        if self.is_mixed {
            let is_hot = self.scan.hasher.select_rows(&batch, &plan.cached_inputs[read.input].hot_hashes)?;
            batch = batch.retain_rows(&if read.rows == CachedRows::Hot { is_hot } else { !&is_hot });
        }
        let spec = &plan.scans[read.scan];
        let batch = if spec.filter.is_some() { batch } else { batch.select_columns(&spec.output) };
        if self.scan.execution.config.uses_codes {
            return self.output.emit_coded(batch);
        }
        batch.materialize(&mut |batch| self.output.emit(batch))
    }

    fn yield_cpu(&mut self) -> Result<()> {
        self.output.yield_cpu()
    }

    fn get_lane(&self) -> usize {
        self.output.get_lane()
    }
}
