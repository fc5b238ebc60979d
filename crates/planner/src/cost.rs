//! What operators cost, in nanoseconds of CPU summed over all workers. Costs affect only speed.

use plimsoll_protocol::cache::plan::CacheMode;
use plimsoll_protocol::runtime_filter::KeyEstimate;

use crate::ClusterShape;
use crate::bloom_cost::BloomSize;
use crate::relation::JoinKind;
use crate::traffic::ExchangeRouting;

/// A thread is worth starting for about this much work.
const MIN_THREAD_COST: f64 = 1e6;
/// Of starting one more stage, and waiting for it.
pub const STAGE_COST: f64 = 2e6;
/// Of each sender and receiver of an exchange, however few rows pass between them.
pub const PAIR_COST: f64 = 1e5;
/// One operator is planned to use at most this part of a worker's pool, which other queries share.
const POOL_FRACTION: f64 = 0.25;
/// Beyond this part of the pool a join spills even on an idle worker, which adds the cost of this many exchanges.
pub const MAX_POOL_FRACTION: f64 = 0.7;
pub const CERTAIN_SPILL_WEIGHT: f64 = 2.0;
/// A larger hash table does not stay in a core's cache.
pub const CACHE_BYTES: f64 = (1 << 20) as f64;

/// The estimated size of a relation, with rows bit-packed as in pages and hash tables.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    pub row_count: f64,
    pub row_bytes: f64,
}

impl Size {
    /// Returns the memory that a join, aggregation or sort needs to hold these rows.
    pub fn get_state_bytes(self) -> f64 {
        self.row_count * (self.row_bytes + 1.0)
    }

    fn get_cost(self, row_cost: f64, byte_cost: f64) -> f64 {
        self.row_count * (row_cost + self.row_bytes * byte_cost)
    }

    pub fn get_scan_cost(self) -> f64 {
        self.get_cost(1.0, 1.0)
    }

    /// Returns the cost of sending these rows to other workers, or of spilling them.
    pub fn get_exchange_cost(self) -> f64 {
        self.get_cost(5.0, 1.0)
    }

    /// Returns the cost of inserting these rows in a hash table.
    pub fn get_build_cost(self) -> f64 {
        self.get_cost(8.0, 2.0)
    }

    /// Returns the cost of looking these rows up in a hash table of `build`.
    pub fn get_probe_cost(self, build: Size) -> f64 {
        self.row_count * if build.get_state_bytes() <= CACHE_BYTES { 3.0 } else { 8.0 }
    }

    /// Returns the cost of joining these rows with `build`, a few buckets at a time.
    pub fn get_bucket_join_cost(self, build: Size) -> f64 {
        build.get_build_cost() + self.get_probe_cost(Size { row_count: 0.0, ..build })
    }

    pub fn get_sort_cost(self) -> f64 {
        self.get_cost(40.0, 2.0)
    }

    /// Adds the file index, position and bucket with which a fill shuffles each row.
    pub fn add_row_addresses(self) -> Self {
        Self { row_bytes: self.row_bytes + 5.0, ..self }
    }

    /// Returns the cost of shuffling these rows, and of sorting and writing them as pieces.
    pub fn get_cache_store_cost(self) -> f64 {
        self.add_row_addresses().get_exchange_cost() + self.get_cost(20.0, 1.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JoinMethod {
    /// 0 for the left input, and 1 for the right.
    pub build_index: usize,
    pub distribution: JoinDistribution,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinDistribution {
    /// Every worker of the probe side gets all build rows.
    Broadcast,
    /// Both inputs are partitioned by key. Without keys, they meet on one worker.
    Partitioned,
}

/// Whether to add run-time filters wherever they are correct, or nowhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FilterChoice {
    Always,
    Never,
}

#[derive(Clone, Copy)]
pub struct CostModel {
    pub shape: ClusterShape,
    /// Runs every stage on all workers, and every join that can be in this way, whatever their sizes.
    pub forced_distribution: Option<JoinDistribution>,
    /// Applies to every exchange by hash or broadcast that has several destinations.
    pub forced_routing: Option<ExchangeRouting>,
    pub forced_filters: Option<FilterChoice>,
    pub cache_mode: CacheMode,
    /// Omits the stages that only gain speed: run-time filters, hot-key branches, eager aggregations, and the
    /// histograms of sorts. It is set for a query whose plan would otherwise exceed a limit.
    pub is_minimal: bool,
    /// Whether the plan runs in the planning process, so that its encoded size has no limit.
    pub is_local: bool,
}

impl CostModel {
    pub fn new(shape: ClusterShape) -> Self {
        Self {
            shape,
            forced_distribution: None,
            forced_routing: None,
            forced_filters: None,
            cache_mode: CacheMode::Off,
            is_minimal: false,
            is_local: false,
        }
    }

    pub fn allows_runtime_filters(&self) -> bool {
        !self.is_minimal && self.forced_filters != Some(FilterChoice::Never)
    }

    fn limit_width(&self, width: f64) -> u32 {
        let minimum = if self.forced_distribution.is_some() { self.shape.worker_count } else { 1 };
        (width.ceil() as u32).clamp(minimum, self.shape.worker_count)
    }

    /// Returns the number of workers for an operator of this cost and state.
    pub fn choose_width(&self, cost: f64, state_bytes: f64) -> u32 {
        let for_cpu = cost / (MIN_THREAD_COST * f64::from(self.shape.thread_count));
        // Each pair of a sender and a receiver has a fixed cost, so time is `cost / width + pair cost * width`.
        let for_cpu = for_cpu.min((cost / (PAIR_COST * f64::from(self.shape.thread_count))).sqrt());
        let for_memory = state_bytes / self.get_operator_bytes();
        self.limit_width(for_cpu.max(for_memory))
    }

    /// Returns the number of workers that gives each split a thread.
    pub fn choose_scan_width(&self, split_count: u64) -> u32 {
        self.limit_width(split_count as f64 / f64::from(self.shape.thread_count))
    }

    fn get_operator_bytes(&self) -> f64 {
        self.shape.pool_bytes as f64 * POOL_FRACTION
    }

    pub fn get_output_cost(&self, output: Size) -> f64 {
        output.get_cost(2.0, 0.25)
    }

    /// Returns the cost of a join, apart from exchanges, if each of `width` workers builds `1 / share` of `build`.
    pub fn get_local_join_cost(
        &self,
        has_keys: bool,
        build: Size,
        probe: Size,
        share: f64,
        width: f64,
    ) -> f64 {
        let (table_bytes, copy_count) = (build.get_state_bytes() / share, width / share);
        let match_cost = match has_keys {
            true => probe.get_probe_cost(Size { row_count: build.row_count / share, ..build }),
            false => probe.row_count * build.row_count * 2.0,
        };
        let get_excess_fraction = |limit_bytes: f64| (1.0 - limit_bytes / table_bytes).max(0.0);
        let spill_weight = get_excess_fraction(self.get_operator_bytes())
            + CERTAIN_SPILL_WEIGHT * get_excess_fraction(self.shape.pool_bytes as f64 * MAX_POOL_FRACTION);
        let spill_cost = spill_weight * (build.get_exchange_cost() * copy_count + probe.get_exchange_cost());
        build.get_build_cost() * copy_count + match_cost + spill_cost
    }

    /// Returns the cheapest way to join `inputs`, and its cost. `estimate_keys` takes the build input's index.
    pub fn choose_join_method(
        &self,
        kind: JoinKind,
        has_keys: bool,
        inputs: [Size; 2],
        is_partitioned: [bool; 2],
        estimate_keys: &dyn Fn(usize) -> KeyEstimate,
    ) -> (JoinMethod, f64) {
        let width =
            f64::from(self.choose_width(inputs[0].get_exchange_cost() + inputs[1].get_exchange_cost(), 0.0));
        let get_shuffle_cost =
            |index: usize, size: Size| if is_partitioned[index] { 0.0 } else { size.get_exchange_cost() };
        let mut methods = Vec::new();
        for build_index in [1, 0] {
            let (build, probe) = (inputs[build_index], inputs[1 - build_index]);
            let keys =
                (has_keys && probe.get_exchange_cost() > STAGE_COST).then(|| estimate_keys(build_index));
            // The other workers idle while one receives and inserts the build rows of a hot key.
            let idle_share = keys.map_or(0.0, |keys| f64::from(keys.hot_build_fraction)) * (width - 1.0);
            let can_filter = self.allows_runtime_filters()
                && (matches!(kind, JoinKind::Inner | JoinKind::Semi)
                    || kind != JoinKind::Full && build_index == 0);
            let filter = keys.filter(|_| can_filter).map(|keys| BloomSize::new(&keys, &self.shape));
            let mut add_method = |distribution, get_cost: &dyn Fn(Size) -> f64| {
                let filtered_cost = filter.as_ref().map_or(f64::MAX, |filter| {
                    get_cost(Size { row_count: probe.row_count * filter.passed_fraction, ..probe })
                        + filter.get_join_cost(
                            distribution,
                            [build.row_count, probe.row_count],
                            width as u32,
                            &self.shape,
                        )
                });
                methods.push((JoinMethod { build_index, distribution }, get_cost(probe).min(filtered_cost)));
            };
            // An input whose unmatched or matched rows are emitted would emit them once for each copy.
            if kind == JoinKind::Inner || kind != JoinKind::Full && build_index == 1 {
                add_method(JoinDistribution::Broadcast, &|probe| {
                    build.get_exchange_cost() * width
                        + self.get_local_join_cost(has_keys, build, probe, 1.0, width)
                });
            }
            add_method(JoinDistribution::Partitioned, &|probe| {
                let cost = match has_keys {
                    true => self.get_local_join_cost(true, build, probe, width, width),
                    // One worker does all the work while the others idle.
                    false => self.get_local_join_cost(false, build, probe, 1.0, 1.0) * width,
                };
                cost + idle_share * (build.get_exchange_cost() + build.get_build_cost())
                    + get_shuffle_cost(build_index, build)
                    + get_shuffle_cost(1 - build_index, probe)
            });
        }
        let is_excluded = |method: &JoinMethod| {
            self.forced_distribution.is_some_and(|forced| forced != method.distribution)
        };
        let best = methods.into_iter().min_by(|left, right| {
            is_excluded(&left.0).cmp(&is_excluded(&right.0)).then(left.1.total_cmp(&right.1))
        });
        best.expect("a partitioned join is always possible")
    }
}
