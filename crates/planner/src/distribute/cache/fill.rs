//! The plan of a fill, which shuffles the rows of some segments to the owners of their buckets.

use arrow::datatypes::DataType;
use plimsoll_protocol::Result;
use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::cache::plan::{BucketAssignment, CacheFill};
use plimsoll_protocol::plan::{Distribution, Node, NodeKind, Output, QueryPlan, ScanId, Stage, StageId};
use plimsoll_protocol::routing::Hop;
use plimsoll_protocol::scan::ScanSpec;
use tokio::runtime::Handle;

use crate::ClusterShape;
use crate::cost::{CostModel, Size};
use crate::distribute::Distributor;
use crate::estimate::Estimator;

/// A small fill is scanned by one thread for each of these, on the fastest workers. The others then only receive.
const MIN_SPLIT_ROW_COUNT: u64 = 50_000;
const MAX_SPLIT_FILE_COUNT: u64 = 16;

pub struct FillRequest {
    /// It emits the stored columns, and then those that [`BucketAssignment`] requires.
    pub scan: ScanSpec,
    pub assignment: BucketAssignment,
    pub fill: CacheFill,
    /// Of all buckets.
    pub scanned_row_count: u64,
    pub file_count: u64,
    /// Of the stored columns, bit-packed.
    pub row_bytes: f64,
}

/// It must be called within a Tokio runtime, but does no I/O.
pub fn plan_fill(request: FillRequest, shape: &ClusterShape) -> Result<QueryPlan> {
    let FillRequest { scan, assignment, fill, scanned_row_count, file_count, row_bytes } = request;
    let scanned = Size { row_count: scanned_row_count as f64, row_bytes };
    let kept_fraction = assignment.buckets.count_buckets() as f64 / BUCKET_COUNT as f64;
    let stored = Size { row_count: scanned.row_count * kept_fraction, row_bytes };
    let mut types = Vec::from_iter(scan.output.iter().map(|&index| scan.columns[index].data_type.clone()));
    let input = Node {
        kind: NodeKind::Scan(ScanId(0)),
        types: types.clone(),
        estimated_row_count: scanned_row_count,
    };
    let distribution = Distribution::Bucket(types.len());
    types.push(DataType::Int32);
    let create_stage = |kind, output| Stage {
        root: Node { kind, types: types.clone(), estimated_row_count: stored.row_count as u64 },
        output,
        width: shape.worker_count,
    };
    let (cost_model, mut cache) = (CostModel::new(*shape), super::CacheInputs::default());
    let mut distributor = Distributor::new(Estimator::new(Handle::current()), &cost_model, &mut cache);
    distributor.stages = vec![
        create_stage(
            NodeKind::AssignBuckets { input: input.into(), spec: assignment.into() },
            Output::Exchange { consumer: StageId(1), distribution, hop: Hop::Direct },
        ),
        create_stage(NodeKind::Receive(StageId(0)), Output::Cache(fill.into())),
    ];
    let split_count =
        (scanned_row_count / MIN_SPLIT_ROW_COUNT).max(file_count.div_ceil(MAX_SPLIT_FILE_COUNT));
    distributor.stages[0].width = cost_model.choose_scan_width(split_count);
    (distributor.scans, distributor.output_sizes) = (vec![scan], vec![stored; 2]);
    let cost = scanned.get_scan_cost() + stored.get_cache_store_cost();
    distributor.add_cost(cost, stored.add_row_addresses().get_state_bytes(), shape.worker_count);
    Ok(distributor.finish_plan()?.0)
}
