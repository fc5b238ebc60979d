//! What the workers have reported of their caches. It is a hint: a worker checks its own pieces before it reads them.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use plimsoll_protocol::bucket_map::{BUCKET_COUNT, Bucket};
use plimsoll_protocol::cache::piece::{
    BucketSet, CacheCommand, CacheReport, ColumnId, Holding, HoldingId, Layout, SegmentId, find_held_buckets,
};
use plimsoll_protocol::control::{ConnectionId, CoordinatorMessage, LEASE_DURATION};
use rand::seq::IndexedRandom;

use super::coverage::Segment;
use super::holders::Holders;
use crate::scheduler::{Effect, Ownership};

/// The directory ignores holdings and manifests past this many holdings or files. Each takes about 80 bytes.
const MAX_ITEM_COUNT: usize = 1 << 20;
/// A superseded segment stays this long after its last use, for the plans that still read it.
const DELETION_DELAY: Duration = Duration::from_secs(60);

/// By column, the buckets of one segment that their owners hold.
#[derive(Default)]
pub struct HeldBuckets {
    columns: BTreeMap<ColumnId, BucketSet>,
    pub handovers: BTreeSet<Handover>,
}

impl HeldBuckets {
    pub fn is_column_complete(&self, column: &ColumnId) -> bool {
        self.columns.get(column).is_some_and(|buckets| buckets.count_buckets() == BUCKET_COUNT)
    }

    /// Returns the columns of which at least half of the buckets are held.
    pub fn iterate_columns(&self) -> impl Iterator<Item = ColumnId> {
        self.columns
            .iter()
            .filter(|(_, buckets)| buckets.count_buckets() >= BUCKET_COUNT / 2)
            .map(|(column, _)| *column)
    }

    /// Returns the buckets in which one of `columns` is missing.
    pub fn find_missing_buckets<'a>(&self, columns: impl IntoIterator<Item = &'a ColumnId>) -> BucketSet {
        let sets = columns.into_iter().map(|column| self.columns.get(column).cloned().unwrap_or_default());
        let held = sets.fold(BucketSet::create_full(), |held, buckets| held.compute_intersection(&buckets));
        BucketSet::create_full().compute_difference(&held)
    }
}

/// The owner `receiver` lacks pieces of its buckets that `source` has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Handover {
    pub source: ConnectionId,
    pub receiver: ConnectionId,
    /// Whether the segment is as small as an append, so that a fill takes less time than a silent source's lease.
    pub is_cheap_to_fill: bool,
}

/// Most holdings of a worker have the same one.
#[derive(PartialEq, Eq, Hash)]
pub struct Extent {
    connection: ConnectionId,
    pub columns: Arc<[ColumnId]>,
    pub buckets: BucketSet,
    is_second_replica: bool,
}

pub struct HoldingEntry {
    pub id: HoldingId,
    /// That of `extent`, for searches.
    connection: ConnectionId,
    pub extent: Arc<Extent>,
    pub disk_bytes: u64,
}

#[derive(Default)]
pub struct SegmentEntry {
    /// `None` until a worker has sent the manifest.
    pub segment: Option<Arc<Segment>>,
    pub disk_bytes: u64,
    /// The part of `disk_bytes` that fills may evict at any time.
    pub second_replica_bytes: u64,
    /// That of the directory when its holdings last changed.
    pub version: u64,
    pub last_addition_time: Duration,
    /// Those that its holdings have had, the longest first.
    pub column_lists: Vec<Arc<[ColumnId]>>,
    /// When this coordinator last planned to read it, or heard of a fill.
    pub last_use_time: Duration,
    /// Whether segments that are preferred have all its files and columns.
    pub is_superseded: bool,
    /// In the order of their connections.
    holdings: Vec<HoldingEntry>,
    held_buckets: Option<(Weak<Ownership>, Arc<HeldBuckets>)>,
    next_request_time: Duration,
}

impl SegmentEntry {
    pub fn list_holdings(&self, connection: ConnectionId) -> &[HoldingEntry] {
        let holdings =
            &self.holdings[self.holdings.partition_point(|holding| holding.connection < connection)..];
        &holdings[..holdings.iter().take_while(|holding| holding.connection == connection).count()]
    }

    /// Returns the buckets in which one worker has all of `columns`.
    pub fn find_held_buckets(&self, connection: ConnectionId, columns: &[ColumnId]) -> BucketSet {
        let extents = self.list_holdings(connection).iter().map(|holding| &holding.extent);
        find_held_buckets(extents.map(|extent| (&*extent.columns, &extent.buckets)), columns)
    }

    /// Records that `holding`, which is not listed now, is added (`sign` 1) or removed (-1).
    fn record_change(&mut self, holding: &HoldingEntry, sign: i32, holders: &mut Holders, version: &mut u64) {
        let Extent { connection, ref columns, ref buckets, is_second_replica } = *holding.extent;
        let list_changed_buckets =
            |column: &ColumnId| buckets.compute_difference(&self.find_held_buckets(connection, &[*column]));
        for sets in Vec::from_iter(columns.iter().map(list_changed_buckets)).chunk_by(BucketSet::eq) {
            holders.add_pieces(connection, &sets[0], sign * sets.len() as i32);
        }
        let bytes = i64::from(sign) * holding.disk_bytes as i64;
        self.disk_bytes = self.disk_bytes.strict_add_signed(bytes);
        self.second_replica_bytes =
            self.second_replica_bytes.strict_add_signed(i64::from(is_second_replica) * bytes);
        // A further replica changes nothing if the owners already hold all its pieces.
        self.held_buckets.take_if(|(ownership, held)| {
            let Some(ownership) = ownership.upgrade() else { return true };
            ownership.owners.get(&connection).is_some_and(|owner| owner.buckets.intersects_set(buckets))
                || !columns.iter().all(|column| held.is_column_complete(column))
        });
        *version += 1;
        self.version = *version;
    }
}

#[derive(Default)]
pub struct Directory {
    pub holders: Holders,
    /// It rises with each change of a holding.
    pub version: u64,
    entries: HashMap<SegmentId, SegmentEntry>,
    layouts: HashMap<Layout, Vec<Arc<Segment>>>,
    workers: HashMap<ConnectionId, HashMap<HoldingId, SegmentId>>,
    extents: HashSet<Arc<Extent>>,
    holding_count: usize,
    file_count: usize,
    pub effects: Vec<Effect>,
}

impl Directory {
    pub fn is_full(&self) -> bool {
        self.holding_count.max(self.file_count) >= MAX_ITEM_COUNT
    }

    pub fn list_segments(&self, layout: &Layout) -> Vec<Arc<Segment>> {
        self.layouts.get(layout).cloned().unwrap_or_default()
    }

    pub fn iterate_entries(&self) -> impl Iterator<Item = (&SegmentId, &SegmentEntry)> {
        self.entries.iter()
    }

    pub fn find_entry(&mut self, segment_id: SegmentId) -> Option<&mut SegmentEntry> {
        self.entries.get_mut(&segment_id)
    }

    /// The result is kept until the segment's holdings or `ownership` change.
    pub fn get_held_buckets(
        &mut self,
        segment_id: SegmentId,
        ownership: &Arc<Ownership>,
    ) -> Arc<HeldBuckets> {
        let Some(entry) = self.entries.get_mut(&segment_id) else { return Arc::default() };
        entry.held_buckets.take_if(|(known, _)| known.as_ptr() != Arc::as_ptr(ownership));
        let (_, held) = entry.held_buckets.get_or_insert_with(|| {
            let mut runs = BTreeMap::<_, Vec<_>>::new();
            for HoldingEntry { extent, .. } in &entry.holdings {
                let Some(owner) = ownership.owners.get(&extent.connection) else { continue };
                let owned = extent.buckets.compute_intersection(&owner.buckets);
                extent
                    .columns
                    .iter()
                    .for_each(|column| runs.entry(*column).or_default().extend_from_slice(owned.get_runs()));
            }
            let columns = runs.into_iter().map(|(column, runs)| (column, BucketSet::from_runs(runs)));
            let mut held = HeldBuckets { columns: columns.collect(), handovers: BTreeSet::new() };
            let is_cheap_to_fill =
                entry.disk_bytes <= super::MAX_APPEND_BYTES * ownership.owners.len() as u64;
            for HoldingEntry { extent, .. } in &entry.holdings {
                let is_held = |column| {
                    held.columns.get(column).is_some_and(|buckets| buckets.contains_set(&extent.buckets))
                };
                if !extent.columns.iter().all(is_held) {
                    let missing =
                        held.find_missing_buckets(&*extent.columns).compute_intersection(&extent.buckets);
                    let receivers =
                        ownership.owners.iter().filter(|(_, owner)| owner.buckets.intersects_set(&missing));
                    held.handovers.extend(receivers.map(|(&receiver, _)| Handover {
                        source: extent.connection,
                        receiver,
                        is_cheap_to_fill,
                    }));
                }
            }
            (Arc::downgrade(ownership), Arc::new(held))
        });
        held.clone()
    }

    pub fn list_handovers(&mut self, ownership: &Arc<Ownership>) -> BTreeSet<Handover> {
        let current = self.entries.iter().filter(|(_, entry)| !entry.is_superseded);
        let mut handovers = BTreeSet::new();
        for segment_id in Vec::from_iter(current.map(|(segment_id, _)| *segment_id)) {
            handovers.extend(&self.get_held_buckets(segment_id, ownership).handovers);
        }
        handovers
    }

    /// Divides all buckets into consecutive runs. Each comes with the registered workers, in ascending order, that report
    /// every piece of `reads` in it, whatever the bucket map says. A read is a segment and its columns.
    pub fn list_replicas<'a>(
        &self,
        reads: impl IntoIterator<Item = (SegmentId, &'a [ColumnId])>,
    ) -> Vec<(Range<Bucket>, Vec<ConnectionId>)> {
        let reads = Vec::from_iter(reads.into_iter().map(|(id, columns)| (self.entries.get(&id), columns)));
        let mut boundaries = Vec::new();
        for &connection in self.workers.keys() {
            let (mut buckets, mut previous_read) = (BucketSet::create_full(), None);
            for &(entry, columns) in &reads {
                let holdings = entry.map_or(&[][..], |entry| entry.list_holdings(connection));
                // A worker's holdings of most segments have the same extents.
                let is_repeated = |other: &HoldingEntry| {
                    holdings.iter().any(|holding| Arc::ptr_eq(&holding.extent, &other.extent))
                };
                let is_implied = previous_read.is_some_and(
                    |(previous_holdings, previous_columns): (&[HoldingEntry], _)| {
                        std::ptr::eq(previous_columns, columns) && previous_holdings.iter().all(is_repeated)
                    },
                );
                if !is_implied {
                    let held = entry.map(|entry| entry.find_held_buckets(connection, columns));
                    buckets = held.unwrap_or_default().compute_intersection(&buckets);
                    previous_read = Some((holdings, columns));
                }
            }
            boundaries.extend(
                buckets.get_runs().iter().flat_map(|run| [(run.start, connection), (run.end, connection)]),
            );
        }
        boundaries.sort_unstable();
        let (mut runs, mut replicas, mut start) = (Vec::new(), BTreeSet::new(), 0);
        for (bucket, connection) in boundaries {
            if bucket > start {
                runs.push((
                    std::mem::replace(&mut start, bucket)..bucket,
                    replicas.iter().copied().collect(),
                ));
            }
            if !replicas.remove(&connection) {
                replicas.insert(connection);
            }
        }
        runs.extend(
            (usize::from(start) < BUCKET_COUNT).then_some((start..BUCKET_COUNT as Bucket, Vec::new())),
        );
        runs
    }

    pub fn has_worker(&self, connection: ConnectionId) -> bool {
        self.workers.contains_key(&connection)
    }

    pub fn add_segment(&mut self, segment: Arc<Segment>) {
        self.entries.entry(segment.id).or_default().segment.get_or_insert_with(|| {
            self.file_count += segment.manifest.files.len();
            self.layouts.entry(segment.manifest.layout.clone()).or_default().push(segment.clone());
            segment
        });
    }

    pub fn add_worker(&mut self, connection: ConnectionId) {
        self.workers.insert(connection, HashMap::new());
    }

    pub fn remove_worker(&mut self, connection: ConnectionId) {
        for (holding_id, segment_id) in self.workers.remove(&connection).unwrap_or_default() {
            self.remove_holding(connection, holding_id, segment_id);
        }
    }

    pub fn handle_report(&mut self, connection: ConnectionId, report: CacheReport, now: Duration) {
        match report {
            CacheReport::Added(holdings) => {
                holdings.into_iter().for_each(|holding| self.add_holding(connection, holding, now))
            }
            CacheReport::Removed(holding_ids) => {
                for holding_id in holding_ids {
                    if let Some(segment_id) =
                        self.workers.get_mut(&connection).and_then(|ids| ids.remove(&holding_id))
                    {
                        self.remove_holding(connection, holding_id, segment_id);
                    }
                }
            }
            CacheReport::TransfersEnded(_) => {}
            CacheReport::Manifest(segment_id, encoded) => {
                let segment = encoded.and_then(|encoded| encoded.decode_manifest().ok()).map(Segment::new);
                if let Some(segment) =
                    segment.filter(|segment| segment.id == segment_id && self.file_count < MAX_ITEM_COUNT)
                {
                    self.add_segment(Arc::new(segment));
                }
            }
        }
    }

    fn add_holding(&mut self, connection: ConnectionId, holding: Holding, now: Duration) {
        let Holding { id, segment_id, columns, buckets, is_second_replica, disk_bytes } = holding;
        let worker = self.workers.get_mut(&connection).filter(|_| self.holding_count < MAX_ITEM_COUNT);
        if worker.is_none_or(|worker| worker.insert(id, segment_id).is_some()) {
            return;
        }
        let extent = Extent { connection, columns, buckets, is_second_replica };
        let extent = self.extents.take(&extent).unwrap_or_else(|| Arc::new(extent));
        self.extents.insert(extent.clone());
        self.holding_count += 1;
        let entry = self.entries.entry(segment_id).or_default();
        if !entry.column_lists.contains(&extent.columns) {
            let index = entry.column_lists.partition_point(|other| other.len() > extent.columns.len());
            entry.column_lists.insert(index, extent.columns.clone());
        }
        let holding = HoldingEntry { id, connection, extent, disk_bytes };
        entry.record_change(&holding, 1, &mut self.holders, &mut self.version);
        entry
            .holdings
            .insert(entry.holdings.partition_point(|other| other.connection <= connection), holding);
        (entry.last_addition_time, entry.last_use_time) = (now, now);
        self.effects.extend(request_manifest(segment_id, entry, now));
    }

    fn remove_holding(&mut self, connection: ConnectionId, holding_id: HoldingId, segment_id: SegmentId) {
        let entry = self.entries.get_mut(&segment_id).expect("a segment outlives its holdings");
        let start = entry.holdings.partition_point(|holding| holding.connection < connection);
        let offset = entry.list_holdings(connection).iter().position(|holding| holding.id == holding_id);
        let holding = entry.holdings.remove(start + offset.expect("a segment lists its holdings"));
        entry.record_change(&holding, -1, &mut self.holders, &mut self.version);
        self.holding_count -= 1;
    }

    /// Deletes the segments that are `is_dropped` on the workers. No later plan uses them.
    pub fn drop_segments(&mut self, is_dropped: impl Fn(&SegmentEntry) -> bool) {
        let dropped =
            self.entries.iter_mut().filter(|(_, entry)| !entry.holdings.is_empty() && is_dropped(entry));
        let mut segment_ids = Vec::new();
        for (segment_id, entry) in dropped {
            while let Some(holding) = entry.holdings.pop() {
                entry.record_change(&holding, -1, &mut self.holders, &mut self.version);
                self.workers
                    .entry(holding.extent.connection)
                    .and_modify(|worker| _ = worker.remove(&holding.id));
                self.holding_count -= 1;
            }
            *entry = SegmentEntry { segment: entry.segment.take(), ..SegmentEntry::default() };
            segment_ids.push(*segment_id);
        }
        if !segment_ids.is_empty() {
            let message = CoordinatorMessage::Cache(CacheCommand::DropSegments(segment_ids));
            self.effects.push(Effect::Send(self.workers.keys().copied().collect(), message));
        }
    }

    /// Forgets the segments that no worker holds, other than `filled_ids`.
    pub fn advance_tick(&mut self, filled_ids: &HashSet<SegmentId>, now: Duration) {
        self.drop_segments(|entry| entry.is_superseded && now >= entry.last_use_time + DELETION_DELAY);
        let entry_count = self.entries.len();
        self.entries
            .retain(|segment_id, entry| !entry.holdings.is_empty() || filled_ids.contains(segment_id));
        if self.entries.len() < entry_count {
            self.layouts.retain(|_, segments| {
                segments.retain(|segment| self.entries.contains_key(&segment.id));
                !segments.is_empty()
            });
            self.file_count =
                self.layouts.values().flatten().map(|segment| segment.manifest.files.len()).sum();
        }
        self.extents.retain(|extent| Arc::strong_count(extent) > 1);
        if self.file_count < MAX_ITEM_COUNT {
            self.effects.extend(
                self.entries
                    .iter_mut()
                    .filter_map(|(segment_id, entry)| request_manifest(*segment_id, entry, now)),
            );
        }
    }
}

/// Asks one worker for the manifest of an unknown segment, unless an earlier request may still be answered.
fn request_manifest(segment_id: SegmentId, entry: &mut SegmentEntry, now: Duration) -> Option<Effect> {
    if entry.segment.is_some() || now < entry.next_request_time {
        return None;
    }
    entry.next_request_time = now + LEASE_DURATION;
    let connection = entry.holdings.choose(&mut rand::rng())?.extent.connection;
    Some(Effect::Send(vec![connection], CoordinatorMessage::Cache(CacheCommand::SendManifest(segment_id))))
}
