//! Hybrid hash join.
//!
//! ```text
//! build input -> partitions --resident--> tables <--probe input (resident partitions) -> output
//!                     |                      | evicted             |
//!                     +-------cold-----------+--> pair <--- cold --+
//! ```
//!
//! The worker runs pipelines in turn: into [`HashJoin`], out of [`TablePhase`], through [`ProbePhase`], and out
//! of each of [`list_final_sources`], which join the cold partitions in [`rounds`] or as [`pairs`]. If much of
//! the build input is cold, a [`cache`] may take the place of the tables. An [`indexed`] join goes first if the
//! input is coded.
//!
//! A side whose own rows are emitted (outer, semi, anti, mark) is *tracked*. Its stored rows carry a last
//! column that tells whether they have matched so far. Match state therefore survives eviction,
//! repartitioning, role reversal and stripes, and a row is emitted only when it has met all its candidates.

mod cache;
mod decoded;
mod dictionary;
mod divisors;
mod hot_rows;
mod indexed;
mod layout;
mod lookup;
mod matcher;
mod pairs;
mod plan;
mod promotion;
mod resident;
mod rounds;
mod row;
mod run_index;
mod sharing;
mod strings;
mod table;
mod table_builder;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

pub use cache::CachingProbe;
pub use hot_rows::HotBuildRows;
pub use indexed::{IndexedJoin, IndexedProbe};
use plimsoll_page::{Batch, Partitioning, ValueRange};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::JoinSpec;
pub use resident::{ProbePhase, TablePhase};
pub use rounds::list_final_sources;

use self::cache::BuildSampler;
use self::decoded::DecodedInput;
use self::dictionary::DictionaryCollector;
use self::divisors::DivisorCollector;
use self::layout::{ColumnSummary, HashSplit, RowLayout};
use self::plan::BUILD;
pub use self::plan::JoinPlan;
use crate::Context;
use crate::partitioner::{PartitionedPages, Radix};
use crate::pipeline::{Operator, Output};

/// A join that is receiving its build input.
pub struct HashJoin {
    context: Arc<Context>,
    plan: Arc<JoinPlan>,
    decoded: DecodedInput,
    /// It becomes `planned_radix` if rows go to the pages before the input ends.
    radix: OnceLock<Radix>,
    planned_radix: Radix,
    /// The hash partitions, followed by one for the tracked rows whose NULL key matches nothing.
    build_pages: Arc<PartitionedPages>,
    dictionaries: DictionaryCollector,
    divisors: DivisorCollector,
    /// `None` unless the join can use a [`cache`].
    sampler: Option<BuildSampler>,
    /// Whether build rows may have matched in an [`indexed`] join.
    has_earlier_matches: AtomicBool,
}

impl HashJoin {
    pub fn new(
        context: &Arc<Context>,
        spec: &JoinSpec,
        plan: Arc<JoinPlan>,
        estimated_build_row_count: u64,
    ) -> Arc<Self> {
        let radix = Radix::for_row_count(context, estimated_build_row_count);
        let sampler = (spec.build_position_column.filter(|_| !plan.sides[BUILD].is_tracked()))
            .map(|column| BuildSampler::new(context, column, estimated_build_row_count));
        // A cache reads its rows from the pages.
        let decoded_row_count = if sampler.is_some() { u64::MAX } else { estimated_build_row_count };
        context.register_holder(Self {
            context: context.clone(),
            decoded: DecodedInput::new(context, &plan.sides[BUILD], decoded_row_count),
            dictionaries: DictionaryCollector::new(&context.memory, &plan.sides[BUILD].types),
            divisors: DivisorCollector::new(&plan.sides[BUILD].types),
            sampler,
            has_earlier_matches: false.into(),
            plan,
            radix: OnceLock::new(),
            planned_radix: radix,
            build_pages: PartitionedPages::new(context, radix.get_partition_count() + 1),
        })
    }

    /// Whether the build input alone shows that the join emits nothing, so that its probe input is not needed.
    pub fn is_output_empty(&self) -> bool {
        self.decoded.get_row_count() == 0
            && self.build_pages.get_statistics().row_count == 0
            && !self.plan.emits_unmatched_rows(plan::PROBE)
    }

    /// The build input must have ended.
    fn get_radix(&self) -> Radix {
        *self.radix.get_or_init(|| Radix::SINGLE_PARTITION)
    }

    /// `batch` has the match column of a tracked side.
    fn add_stored_rows(&self, batch: Batch, may_stay_decoded: bool) -> Result<()> {
        self.plan.shared.iter().for_each(|shared| shared.count_input_rows(batch.row_count));
        self.dictionaries.add_batch(&batch)?;
        self.divisors.add_batch(&batch);
        if !may_stay_decoded {
            self.pack_decoded(&mut self.decoded.state.lock())?;
        }
        if self.try_keep_decoded(&batch)? { Ok(()) } else { self.append_build_rows(batch) }
    }

    fn append_build_rows(&self, batch: Batch) -> Result<()> {
        let (side, radix) = (&self.plan.sides[BUILD], *self.radix.get_or_init(|| self.planned_radix));
        let null_partition = radix.get_partition_count();
        let hashes = side.hash_keys(&batch);
        self.sampler.iter().try_for_each(|sampler| sampler.add_batch(&batch, &hashes))?;
        let mut partitions = radix.list_partitions(&hashes);
        let null_key_partition =
            if self.plan.emits_unmatched_rows(BUILD) { null_partition } else { null_partition + 1 };
        if let Some(validity) = side.get_key_validity(&batch) {
            (!validity.inner()).set_indices().for_each(|row| partitions[row] = null_key_partition as u32);
        }
        self.build_pages.append_partitioned(&batch, &Partitioning::new(&partitions, null_partition + 1))
    }

    /// Counts probe rows that have met all their candidates.
    fn count_completed_rows(&self, row_count: usize) {
        self.context.counters.completed_input_count.fetch_add(row_count as u64, Relaxed);
    }

    fn list_resident_partitions_first(&self) -> Vec<usize> {
        let (mut resident, cold): (Vec<_>, Vec<_>) = (0..self.get_radix().get_partition_count())
            .partition(|&partition| !self.build_pages.is_cold(partition));
        resident.extend(cold);
        resident
    }

    /// Lays out tables of about `row_count` rows of `side` within `ranges`, whose hashes share `partition_bits`.
    fn create_layout(
        &self,
        side: usize,
        ranges: &[ValueRange],
        partition_bits: u32,
        row_count: u64,
    ) -> RowLayout {
        let split = HashSplit::new(partition_bits, row_count, self.plan.is_last_key_in_hash);
        RowLayout::new(&self.summarize_columns(side, ranges), split)
    }

    fn summarize_columns(&self, side: usize, ranges: &[ValueRange]) -> Vec<ColumnSummary<'_>> {
        let plan::Side { types, keys, .. } = &self.plan.sides[side];
        // Nothing reads the position of a packed row, so it gets no bits.
        let is_stored = |column| {
            self.sampler.as_ref().is_none_or(|sampler| (side, column) != (BUILD, sampler.position_column))
        };
        let summarize_column = |(column, data_type)| ColumnSummary {
            data_type,
            range: ranges
                .get::<usize>(column)
                .filter(|_| is_stored(column))
                .copied()
                .unwrap_or(ValueRange::EMPTY),
            divisor: if side == BUILD { self.divisors.get_divisor(column) } else { 1 },
            dictionary: (side == BUILD).then(|| self.dictionaries.get_dictionary(column)).flatten(),
            is_in_hash: self.plan.is_last_key_in_hash && keys.last() == Some(&column),
        };
        types.iter().enumerate().map(summarize_column).collect()
    }
}

impl Operator for HashJoin {
    fn push(&self, batch: Batch, _output: &mut dyn Output) -> Result<()> {
        self.add_stored_rows(self.plan.sides[BUILD].add_match_column(batch), true)
    }
}
