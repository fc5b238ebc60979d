//! The published holdings, their order of use, and the reports of their changes. It does no I/O.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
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

/// The holding with the least rank is evicted first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct EvictionRank(SystemTime);

impl EvictionRank {
    /// A second replica ranks as if its last use were this much earlier.
    const SECOND_REPLICA_PENALTY: Duration = Duration::from_hours(1);
    /// A transfer evicts only what ranks this much lower than its own holding, so transfers do not undo each other.
    const TRANSFER_MARGIN: Duration = Duration::from_mins(10);

    pub fn new(use_time: SystemTime, is_second_replica: bool) -> Self {
        Self(if is_second_replica { use_time - Self::SECOND_REPLICA_PENALTY } else { use_time })
    }

    /// Returns the highest rank that the transfer of a holding of this rank may evict.
    pub fn compute_transfer_limit(self) -> Self {
        Self(self.0 - Self::TRANSFER_MARGIN)
    }
}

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

    fn get_second_replica_bytes(&self) -> u64 {
        if self.header.is_second_replica { self.file.get_length() } else { 0 }
    }

    fn describe_holding(&self) -> Holding {
        let Header { segment_id, ref columns, ref buckets, is_second_replica, .. } = self.header;
        let (columns, buckets) = (columns.clone(), buckets.clone());
        Holding {
            id: self.id,
            segment_id,
            columns,
            buckets,
            is_second_replica,
            disk_bytes: self.file.get_length(),
        }
    }
}

struct Entry {
    holding: Arc<StoredHolding>,
    last_use_time: SystemTime,
    /// The modification time of the file, which preserves the order of use across a restart.
    saved_use_time: SystemTime,
}

impl Entry {
    fn is_pinned(&self) -> bool {
        Arc::strong_count(&self.holding) > 1
    }

    fn get_rank(&self) -> EvictionRank {
        EvictionRank::new(self.last_use_time, self.holding.header.is_second_replica)
    }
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

    /// Returns it with the time of its last use.
    pub fn find_holding(
        &self,
        segment_id: SegmentId,
        id: HoldingId,
    ) -> Option<(Arc<StoredHolding>, SystemTime)> {
        self.entries.get(&(segment_id, id)).map(|entry| (entry.holding.clone(), entry.last_use_time))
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
        holding.file.directory.second_replica_bytes.fetch_add(holding.get_second_replica_bytes(), Relaxed);
        self.send_report(&CacheReport::Added(vec![holding.describe_holding()]));
        self.entries
            .insert(holding.get_key(), Entry { holding, last_use_time, saved_use_time: last_use_time });
        redundant_holdings.iter().for_each(|holding| self.remove_holding(holding));
    }

    /// Its file is deleted once no reader refers to it.
    pub fn remove_holding(&mut self, holding: &StoredHolding) {
        if self.entries.remove(&holding.get_key()).is_some() {
            self.heap_bytes -= StoredHolding::measure_heap_bytes(&holding.header);
            holding
                .file
                .directory
                .second_replica_bytes
                .fetch_sub(holding.get_second_replica_bytes(), Relaxed);
            self.send_report(&CacheReport::Removed(vec![holding.id]));
        }
    }

    pub fn record_use(&mut self, holding: &StoredHolding, time: SystemTime) {
        self.entries.entry(holding.get_key()).and_modify(|entry| entry.last_use_time = time);
    }

    /// Removes the holding of the least rank that no reader refers to, and spares those above `max_rank`. If it
    /// `is_for_spill`, second replicas go first, and pinned holdings go too once there is no other.
    pub fn evict_holding(
        &mut self,
        is_for_spill: bool,
        max_rank: Option<EvictionRank>,
    ) -> Option<Arc<StoredHolding>> {
        let entries =
            self.entries.values().filter(|entry| max_rank.is_none_or(|rank| entry.get_rank() <= rank));
        let is_deferred = |entry: &Entry| is_for_spill && !entry.holding.header.is_second_replica;
        let entry = entries.min_by_key(|entry| (entry.is_pinned(), is_deferred(entry), entry.get_rank()))?;
        let holding = (is_for_spill || !entry.is_pinned()).then(|| entry.holding.clone())?;
        self.remove_holding(&holding);
        Some(holding)
    }

    /// Returns the disk and heap bytes that evicting all unpinned holdings up to `max_rank` would free.
    pub fn measure_evictable_bytes(&self, max_rank: EvictionRank) -> (u64, usize) {
        let entries =
            self.entries.values().filter(|entry| !entry.is_pinned() && entry.get_rank() <= max_rank);
        entries.fold((0, 0), |(disk_bytes, heap_bytes), Entry { holding, .. }| {
            (
                disk_bytes + holding.file.get_length(),
                heap_bytes + StoredHolding::measure_heap_bytes(&holding.header),
            )
        })
    }

    /// Removes the holdings that were last used before `min_use_time`, or filled before `min_fill_time`.
    pub fn remove_expired_holdings(&mut self, min_use_time: SystemTime, min_fill_time: SystemTime) {
        let entries = (self.entries.values()).filter(|entry| {
            entry.last_use_time < min_use_time || entry.holding.header.filled_at < min_fill_time
        });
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
