//! Runs small queries that read no files on the coordinator, so that they answer when the cluster is full.
//!
//! It embeds a worker's executor with a small pool, no spill space and no transport, so an answer is the one
//! that a worker would give. A query that does not fit is handed back, and then runs on the cluster.

use std::sync::Arc;
use std::time::Duration;

use plimsoll_memory::{MemoryPool, QueryMemory};
use plimsoll_planner::PlannedQuery;
use plimsoll_protocol::control::ClusterShape;
use plimsoll_protocol::execution::{
    AttemptId, ExecutionId, ExecutionSpec, Priority, QueryClass, QueryId, StageCommand, StageEvent,
};
use plimsoll_protocol::plan::{Output, QueryPlan, StageId};
use plimsoll_protocol::result::{ResultPart, ResultSpec, ResultTarget};
use plimsoll_protocol::{ErrorKind, Result, bail};
use plimsoll_scan::TableStorage;
use plimsoll_spill::{DiskBuffers, SpillConfig, SpillDirectory};
use plimsoll_store::{Manifest, Store};
use plimsoll_worker::execution::{Executor, ExecutorConfig, PartitionCache};
use tokio::sync::{Semaphore, mpsc};

use crate::RowStream;

const POOL_BYTES: usize = 128 << 20;
const SCRATCH_BYTES: usize = 96 << 20;
pub const LOCAL_EXECUTOR_BYTES: usize = POOL_BYTES + SCRATCH_BYTES;
const MAX_RUNNING_COUNT: usize = 4;
const MAX_RESULT_BYTES: u64 = 16 << 20;
const TIMEOUT: Duration = Duration::from_secs(2);
pub const LOCAL_SHAPE: ClusterShape = ClusterShape {
    worker_count: 1,
    thread_count: 2,
    pool_bytes: POOL_BYTES as u64,
    max_thread_count: 2,
    max_pool_bytes: POOL_BYTES as u64,
};

pub struct LocalExecutor {
    executor: Executor,
    pool: Arc<MemoryPool>,
    permits: Semaphore,
    /// Compiling a plan copies its constants outside the pool, so plans with many run one at a time.
    large_plan_permits: Semaphore,
}

impl LocalExecutor {
    pub fn new(storage: TableStorage, store: Store) -> Result<Self> {
        let pool = MemoryPool::new(POOL_BYTES);
        let spill_directory = SpillDirectory::open(SpillConfig {
            path: Default::default(),
            worker_quota_bytes: 0,
            query_quota_bytes: 0,
            max_extent_count: 0,
            buffers: DiskBuffers::new(0)?,
            before_io: || (),
        })?;
        let executor = Executor::new(ExecutorConfig {
            uses_codes: true,
            thread_count: LOCAL_SHAPE.thread_count as usize,
            scratch_bytes: SCRATCH_BYTES,
            pool: pool.clone(),
            spill_directory,
            partition_cache: PartitionCache::create_disabled(),
            min_range_row_count: 0,
            transport: None,
            storage,
            store,
        });
        Ok(Self {
            executor,
            pool,
            permits: Semaphore::new(MAX_RUNNING_COUNT),
            large_plan_permits: Semaphore::new(1),
        })
    }

    /// Returns the memory for a table writer's row groups. It is revoked when a query waits for it.
    pub fn create_writer_memory(&self) -> QueryMemory {
        self.pool.create_account(Priority { class: QueryClass::Long, deadline: 0 })
    }

    /// Returns `None` if the query needs the cluster.
    pub async fn run_query(
        &self,
        PlannedQuery { plan, schema, .. }: PlannedQuery,
    ) -> Result<Option<RowStream>> {
        let has_exchange = plan.stages.iter().any(|stage| matches!(stage.output, Output::Exchange { .. }));
        if has_exchange
            || !plan.scans.is_empty()
            || plan.minimum_reservation_bytes as usize > POOL_BYTES / MAX_RUNNING_COUNT
        {
            return Ok(None);
        }
        let _large_plan_permit = match plan.fixed_memory_bytes as usize > POOL_BYTES / MAX_RUNNING_COUNT {
            true => Some(self.large_plan_permits.acquire().await),
            false => None,
        };
        let _permit = self.permits.acquire().await;
        let attempt_id = AttemptId { query_id: QueryId(0), attempt: 0 };
        let parts = match tokio::time::timeout(TIMEOUT, self.run_stages(attempt_id, plan)).await {
            Err(_) => return Ok(None),
            Ok(Err(error)) if matches!(error.kind, ErrorKind::QuotaExceeded | ErrorKind::OutOfMemory) => {
                return Ok(None);
            }
            Ok(parts) => parts?,
        };
        let manifest = Manifest {
            attempt_id,
            user_name: String::new(),
            user_created_at: None,
            target: ResultTarget::Memory,
            schema,
            variable_scales: Default::default(),
            parts,
        };
        RowStream::from_inline_result(&manifest).map(Some)
    }

    /// With no exchanges, the stages run one after another.
    async fn run_stages(&self, attempt_id: AttemptId, plan: QueryPlan) -> Result<Vec<ResultPart>> {
        let priority = Priority { class: QueryClass::Short, deadline: 0 };
        let memory = self.pool.open_account(plan.minimum_reservation_bytes as usize, priority).await;
        let result = ResultSpec {
            target: ResultTarget::Memory,
            column_names: Vec::new(),
            quota_bytes: MAX_RESULT_BYTES,
            constraints: Vec::new(),
            data_files: None,
        };
        let stage_count = plan.stages.len() as u32;
        let spec = ExecutionSpec {
            execution_id: ExecutionId(0),
            routing: Default::default(),
            plan: Arc::new(plan),
            peers: Arc::new([]),
            partition: 0,
            priority,
            user_id: Default::default(),
            user_priority: Default::default(),
            results: vec![Some((attempt_id, result))],
        };
        let (sender, mut events) = mpsc::unbounded_channel();
        let execution = self
            .executor
            .start_execution(spec, memory, Default::default(), move |event| _ = sender.send(event));
        let mut last_parts = Vec::new();
        for stage in (0..stage_count).map(StageId) {
            execution.handle_command(StageCommand::Start(stage));
            match events.recv().await {
                Some(StageEvent::Finished { parts, .. }) => last_parts = parts,
                Some(StageEvent::Failed { error, .. }) => return Err(error),
                _ => bail!(Internal, "stage {stage} did not finish on the coordinator"),
            }
        }
        Ok(last_parts)
    }
}
