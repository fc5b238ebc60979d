//! Prometheus metrics: counters of ended queries, and gauges that are read from the cluster at each scrape.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use plimsoll_coordinator::{Cluster, QueryInfo, QueryState, WorkerInfo, WorkerState};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use super::HttpServer;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Name, help text and value.
type WorkerGauge = (&'static str, &'static str, fn(&WorkerInfo) -> u64);
const WORKER_GAUGES: [WorkerGauge; 7] = [
    ("worker_threads", "The worker's --threads", |worker| worker.thread_count.into()),
    ("worker_memory_cap_bytes", "The worker's --memory-cap", |worker| worker.memory_cap_bytes),
    ("worker_rss_bytes", "Resident memory", |worker| worker.rss_bytes),
    ("worker_peak_rss_bytes", "Peak resident memory since the worker started", |worker| {
        worker.peak_rss_bytes
    }),
    ("worker_reserved_bytes", "Memory held by queries", |worker| worker.reserved_bytes),
    ("worker_spill_bytes", "Spill files on disk", |worker| worker.spill_bytes),
    ("worker_partition_cache_bytes", "Partition cache on disk", |worker| worker.partition_cache_bytes),
];

/// Clones share their values.
#[derive(Clone)]
pub struct QueryMetrics {
    ended: Family<[(&'static str, &'static str); 1], Counter>,
    retries: Counter,
    spilled_bytes: Counter,
    shuffled_bytes: Counter,
    cache_read_bytes: Counter,
    duration_seconds: Histogram,
    queued_seconds: Histogram,
}

impl QueryMetrics {
    pub fn observe_cluster(cluster: &Cluster) -> Self {
        let create_histogram = || Histogram::new(exponential_buckets(0.01, 2.0, 20));
        let metrics = Self {
            ended: Family::default(),
            retries: Counter::default(),
            spilled_bytes: Counter::default(),
            shuffled_bytes: Counter::default(),
            cache_read_bytes: Counter::default(),
            duration_seconds: create_histogram(),
            queued_seconds: create_histogram(),
        };
        for state in [QueryState::Finished, QueryState::Failed, QueryState::Cancelled] {
            metrics.ended.get_or_create(&[("state", state.get_name())]).inc_by(0);
        }
        let recorder = metrics.clone();
        cluster.add_end_observer(move |query| recorder.record_query(query));
        metrics
    }

    fn record_query(&self, query: &QueryInfo) {
        self.ended.get_or_create(&[("state", query.state.get_name())]).inc();
        self.retries.inc_by(query.record.statistics.attempt_count.saturating_sub(1).into());
        self.spilled_bytes.inc_by(query.record.statistics.spilled_bytes);
        self.shuffled_bytes.inc_by(query.record.statistics.shuffled_bytes);
        self.cache_read_bytes.inc_by(query.record.statistics.partition_cache_read_bytes);
        self.duration_seconds.observe(query.record.elapsed_ms as f64 / 1e3);
        self.queued_seconds.observe(query.record.statistics.queued_ms as f64 / 1e3);
    }

    fn register_in(self, registry: &mut Registry) {
        registry.register("queries_ended", "Statements that have ended", self.ended);
        registry.register("query_retries", "Attempts after a query's first", self.retries);
        registry.register("query_spilled_bytes", "Bytes spilled by ended queries", self.spilled_bytes);
        registry.register(
            "query_shuffled_bytes",
            "Bytes that ended queries sent between workers",
            self.shuffled_bytes,
        );
        registry.register(
            "query_partition_cache_read_bytes",
            "Bytes that ended queries read from the partition cache",
            self.cache_read_bytes,
        );
        registry.register("query_duration_seconds", "Time from submission to the end", self.duration_seconds);
        registry.register("query_queued_seconds", "Time from submission to admission", self.queued_seconds);
    }
}

fn build_gauges(
    label: &'static str,
    values: impl IntoIterator<Item = (String, u64)>,
) -> Family<[(&'static str, String); 1], Gauge> {
    let gauges = Family::<_, Gauge>::default();
    for (label_value, value) in values {
        gauges.get_or_create(&[(label, label_value)]).set(value as i64);
    }
    gauges
}

pub async fn render_metrics(State(server): State<Arc<HttpServer>>) -> impl IntoResponse {
    let mut registry = Registry::with_prefix("plimsoll");
    server.query_metrics.clone().register_in(&mut registry);

    let cluster = server.service.get_cluster();
    let (queries, workers) = (cluster.list_queries(), cluster.list_workers());
    let query_counts = [QueryState::Queued, QueryState::Running].map(|state| {
        (state.get_name().into(), queries.iter().filter(|query| query.state == state).count() as u64)
    });
    registry.register("queries", "Live statements", build_gauges("state", query_counts));
    let worker_counts = [WorkerState::Active, WorkerState::Draining, WorkerState::Lost].map(|state| {
        (state.get_name().into(), workers.iter().filter(|worker| worker.state == state).count() as u64)
    });
    registry.register("workers", "Known workers", build_gauges("state", worker_counts));
    let (totals, fills, fill_bytes) =
        (cluster.get_fill_totals(), Family::<_, Counter>::default(), Counter::<u64>::default());
    for (state, count) in [("finished", totals.finished_count), ("failed", totals.failed_count)] {
        fills.get_or_create(&[("state", state)]).inc_by(count);
    }
    fill_bytes.inc_by(totals.shuffled_bytes);
    registry.register("partition_cache_fills", "Fills of one segment that have ended", fills);
    registry.register(
        "partition_cache_fill_shuffled_bytes",
        "Bytes that those sent between workers",
        fill_bytes,
    );
    let copied_bytes = Counter::<u64>::default();
    copied_bytes.inc_by(totals.copied_bytes);
    registry.register(
        "partition_cache_copied_bytes",
        "Bytes of pieces that workers copied from each other",
        copied_bytes,
    );
    let connected = workers.iter().filter(|worker| worker.state != WorkerState::Lost);
    for (name, help, get_value) in WORKER_GAUGES {
        let values = connected.clone().map(|worker| (worker.address.to_string(), get_value(worker)));
        registry.register(name, help, build_gauges("address", values));
    }
    let weights = Family::<_, Gauge<f64, AtomicU64>>::default();
    let cpu_seconds = Family::<_, Counter<f64, AtomicU64>>::default();
    for worker in connected {
        let labels = [("address", worker.address.to_string())];
        weights.get_or_create(&labels).set(worker.weight);
        cpu_seconds.get_or_create(&labels).inc_by(worker.cpu_times.process_ms as f64 / 1e3);
    }
    registry.register("worker_cpu_seconds", "CPU time since the worker started", cpu_seconds);
    registry.register("worker_weight", "Share of new work: 1 at full speed, 0 while left out", weights);

    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string cannot fail");
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], text)
}
