//! Hybrid hash join.
//!
//! ```text
//! build input -> partitions --resident--> tables <--probe input (resident partitions) -> output
//!                     |                      | evicted             |
//!                     +-------cold-----------+--> pair <--- cold --+
//! ```
//!
//! The worker runs pipelines in turn: into [`HashJoin`], out of [`TablePhase`], through [`ProbePhase`], and out
//! of each of [`list_final_sources`], which join the cold partitions in [`rounds`] or as [`pairs`].
//!
//! A side whose own rows are emitted (outer, semi, anti, mark) is *tracked*. Its stored rows carry a last
//! column that tells whether they have matched so far. Match state therefore survives eviction,
//! repartitioning, role reversal and stripes, and a row is emitted only when it has met all its candidates.

mod layout;
mod lookup;
mod matcher;
mod pairs;
mod plan;
mod promotion;
mod resident;
mod rounds;
mod table;
mod table_builder;

use std::sync::Arc;

use arrow::datatypes::DataType;
use plimsoll_page::{Batch, Partitioning};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::JoinSpec;
pub use resident::{ProbePhase, TablePhase};
pub use rounds::list_final_sources;

use self::plan::{BUILD, JoinPlan};
use crate::Context;
use crate::partitioner::{PartitionedPages, Radix};
use crate::pipeline::{Operator, Output};

/// A join that is receiving its build input.
pub struct HashJoin {
    context: Arc<Context>,
    plan: JoinPlan,
    radix: Radix,
    /// The hash partitions, followed by one for the tracked rows whose NULL key matches nothing.
    build_pages: Arc<PartitionedPages>,
}

impl HashJoin {
    pub fn new(
        context: &Arc<Context>,
        spec: &JoinSpec,
        probe_types: &[DataType],
        build_types: &[DataType],
        estimated_build_row_count: u64,
    ) -> Result<Arc<Self>> {
        let radix = Radix::for_row_count(context, estimated_build_row_count);
        Ok(Arc::new(Self {
            context: context.clone(),
            plan: JoinPlan::new(spec, probe_types, build_types)?,
            radix,
            build_pages: PartitionedPages::new(context, radix.get_partition_count() + 1),
        }))
    }

    /// Whether the build input alone shows that the join emits nothing, so that its probe input is not needed.
    pub fn is_output_empty(&self) -> bool {
        self.build_pages.get_statistics().row_count == 0 && !self.plan.emits_unmatched_rows(plan::PROBE)
    }
}

impl Operator for HashJoin {
    fn push(&self, batch: Batch, _output: &mut dyn Output) -> Result<()> {
        let side = &self.plan.sides[BUILD];
        let batch = side.add_match_column(batch);
        let null_partition = self.radix.get_partition_count();
        let mut partitions = self.radix.list_partitions(&side.hash_keys(&batch));
        let null_key_partition =
            if self.plan.emits_unmatched_rows(BUILD) { null_partition } else { null_partition + 1 };
        if let Some(validity) = side.get_key_validity(&batch) {
            (!validity.inner()).set_indices().for_each(|row| partitions[row] = null_key_partition as u32);
        }
        self.build_pages.append_partitioned(&batch, &Partitioning::new(&partitions, null_partition + 1))
    }
}
