//! The published holdings, their order of use, and the reports of their changes. It does no I/O.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use plimsoll_memory::get_allocation_bytes;
use plimsoll_protocol::cache::piece::{CacheReport, Holding, HoldingId, SegmentId};
use plimsoll_protocol::control::ConnectionId;

use crate::file::CacheFile;
use crate::format::Header;

const HOLDINGS_PER_REPORT: usize = 256;
/// The memory of a holding beyond its lists, with its entry in a half-empty tree.
const HOLDING_BYTES: usize = 384;

pub type Subscriber = Box<dyn Fn(CacheReport) + Send>;

pub struct StoredHolding {
    pub id: HoldingId,
    pub file: Arc<CacheFile>,
    pub header: Header,
}

impl StoredHolding {
    fn get_key(&self) -> (SegmentId, HoldingId) {
        (self.header.segment_id, self.id)
    }

    pub fn measure_heap_bytes(header: &Header) -> usize {
        let list_bytes = [
            size_of_val(&*header.columns),
            size_of_val(&*header.summaries),
            size_of_val(header.buckets.get_runs()),
        ];
        HOLDING_BYTES + list_bytes.map(get_allocation_bytes).iter().sum::<usize>()
    }

    fn describe_holding(&self) -> Holding {
        let Header { segment_id, ref columns, ref buckets, row_count, .. } = self.header;
        let (columns, buckets) = (columns.clone(), buckets.clone());
        Holding { id: self.id, segment_id, columns, buckets, row_count, disk_bytes: self.file.get_length() }
    }
}

struct Entry {
    holding: Arc<StoredHolding>,
    last_use_time: SystemTime,
    /// The modification time of the file, which preserves the order of use across a restart.
    saved_use_time: SystemTime,
}

#[derive(Default)]
pub struct Catalog {
    entries: BTreeMap<(SegmentId, HoldingId), Entry>,
    added_count: u64,
    pub heap_bytes: usize,
    subscribers: Vec<(ConnectionId, Subscriber)>,
}

impl Catalog {
    pub fn add_subscriber(&mut self, connection: ConnectionId, subscriber: Subscriber) {
        let mut holdings = self.entries.values().map(|entry| entry.holding.describe_holding());
        while holdings.len() > 0 {
            subscriber(CacheReport::Added(holdings.by_ref().take(HOLDINGS_PER_REPORT).collect()));
        }
        self.subscribers.push((connection, subscriber));
    }

    pub fn remove_subscriber(&mut self, connection: ConnectionId) {
        self.subscribers.retain(|(other, _)| *other != connection);
    }

    fn send_report(&self, report: &CacheReport) {
        self.subscribers.iter().for_each(|(_, subscriber)| subscriber(report.clone()));
    }

    /// The oldest comes first.
    pub fn list_holdings(&self, segment_id: SegmentId) -> Vec<Arc<StoredHolding>> {
        let entries = self.entries.range((segment_id, HoldingId(0))..=(segment_id, HoldingId(u64::MAX)));
        entries.map(|(_, entry)| entry.holding.clone()).collect()
    }

    /// Also removes the holdings that have no piece which the new one lacks.
    pub fn add_holding(&mut self, file: Arc<CacheFile>, header: Header, last_use_time: SystemTime) {
        let mut redundant_holdings = self.list_holdings(header.segment_id);
        redundant_holdings.retain(|other| {
            header.buckets.contains_set(&other.header.buckets)
                && other.header.columns.iter().all(|column| header.columns.contains(column))
        });
        self.added_count += 1;
        self.heap_bytes += StoredHolding::measure_heap_bytes(&header);
        let holding = Arc::new(StoredHolding { id: HoldingId(self.added_count), file, header });
        self.send_report(&CacheReport::Added(vec![holding.describe_holding()]));
        self.entries
            .insert(holding.get_key(), Entry { holding, last_use_time, saved_use_time: last_use_time });
        redundant_holdings.iter().for_each(|holding| self.remove_holding(holding));
    }

    /// Its file is deleted once no reader refers to it.
    pub fn remove_holding(&mut self, holding: &StoredHolding) {
        if self.entries.remove(&holding.get_key()).is_some() {
            self.heap_bytes -= StoredHolding::measure_heap_bytes(&holding.header);
            self.send_report(&CacheReport::Removed(vec![holding.id]));
        }
    }

    pub fn record_use(&mut self, holding: &StoredHolding, time: SystemTime) {
        self.entries.entry(holding.get_key()).and_modify(|entry| entry.last_use_time = time);
    }

    /// Removes the least recently used holding that no reader refers to, or if there is none and `includes_pinned`, any.
    pub fn evict_holding(&mut self, includes_pinned: bool) -> Option<Arc<StoredHolding>> {
        let is_pinned = |entry: &Entry| Arc::strong_count(&entry.holding) > 1;
        let entry = self.entries.values().min_by_key(|entry| (is_pinned(entry), entry.last_use_time))?;
        let holding = (includes_pinned || !is_pinned(entry)).then(|| entry.holding.clone())?;
        self.remove_holding(&holding);
        Some(holding)
    }

    /// Removes the holdings that were last used before `time`.
    pub fn remove_idle_holdings(&mut self, time: SystemTime) {
        let entries = self.entries.values().filter(|entry| entry.last_use_time < time);
        for holding in Vec::from_iter(entries.map(|entry| entry.holding.clone())) {
            self.remove_holding(&holding);
        }
    }

    /// Returns the files whose last use is over `interval` later than their modification time, with the time to give them.
    pub fn take_unsaved_uses(&mut self, interval: Duration) -> Vec<(Arc<CacheFile>, SystemTime)> {
        let entries =
            self.entries.values_mut().filter(|entry| entry.last_use_time > entry.saved_use_time + interval);
        Vec::from_iter(entries.map(|entry| {
            entry.saved_use_time = entry.last_use_time;
            (entry.holding.file.clone(), entry.last_use_time)
        }))
    }
}
