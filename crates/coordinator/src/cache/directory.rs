//! What the workers have reported of their caches. It is a hint: a worker checks its own pieces before it reads them.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::cache::piece::{
    BucketSet, CacheCommand, CacheReport, ColumnId, Holding, HoldingId, Layout, SegmentId,
};
use plimsoll_protocol::control::{ConnectionId, CoordinatorMessage, LEASE_DURATION};
use rand::seq::IndexedRandom;

use super::coverage::Segment;
use crate::scheduler::{Effect, Ownership};

/// The directory ignores holdings and manifests past this many holdings or files. Each takes about 80 bytes.
const MAX_ITEM_COUNT: usize = 1 << 20;
/// A superseded segment stays this long after its last use, for the plans that still read it.
const DELETION_DELAY: Duration = Duration::from_secs(60);

/// By column, the buckets of one segment that their owners hold.
#[derive(Default)]
pub struct HeldBuckets(BTreeMap<ColumnId, BucketSet>);

impl HeldBuckets {
    pub fn is_column_complete(&self, column: &ColumnId) -> bool {
        self.0.get(column).is_some_and(|buckets| buckets.count_buckets() == BUCKET_COUNT)
    }

    /// Returns the columns of which at least half of the buckets are held.
    pub fn iterate_columns(&self) -> impl Iterator<Item = ColumnId> {
        self.0
            .iter()
            .filter(|(_, buckets)| buckets.count_buckets() >= BUCKET_COUNT / 2)
            .map(|(column, _)| *column)
    }

    /// Returns the buckets in which one of `columns` is missing.
    pub fn find_missing_buckets<'a>(&self, columns: impl IntoIterator<Item = &'a ColumnId>) -> BucketSet {
        let sets = columns.into_iter().map(|column| self.0.get(column).cloned().unwrap_or_default());
        let held = sets.fold(BucketSet::create_full(), |held, buckets| held.compute_intersection(&buckets));
        BucketSet::create_full().compute_difference(&held)
    }
}

/// Most holdings of a worker have the same one.
#[derive(PartialEq, Eq, Hash)]
struct Extent {
    connection: ConnectionId,
    columns: Arc<[ColumnId]>,
    buckets: BucketSet,
}

struct HoldingEntry {
    id: HoldingId,
    extent: Arc<Extent>,
    disk_bytes: u64,
}

#[derive(Default)]
pub struct SegmentEntry {
    /// `None` until a worker has sent the manifest.
    pub segment: Option<Arc<Segment>>,
    pub disk_bytes: u64,
    /// When this coordinator last planned to read it, or heard of a fill.
    pub last_use_time: Duration,
    /// Whether segments that are preferred have all its files and columns.
    pub is_superseded: bool,
    holdings: Vec<HoldingEntry>,
    held_buckets: Option<(Weak<Ownership>, Arc<HeldBuckets>)>,
    next_request_time: Duration,
}

#[derive(Default)]
pub struct Directory {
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
            (Arc::downgrade(ownership), Arc::new(HeldBuckets(columns.collect())))
        });
        held.clone()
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
        let Holding { id, segment_id, columns, buckets, disk_bytes, .. } = holding;
        let worker = self.workers.get_mut(&connection).filter(|_| self.holding_count < MAX_ITEM_COUNT);
        if worker.is_none_or(|worker| worker.insert(id, segment_id).is_some()) {
            return;
        }
        let extent = Extent { connection, columns, buckets };
        let extent = self.extents.take(&extent).unwrap_or_else(|| Arc::new(extent));
        self.extents.insert(extent.clone());
        self.holding_count += 1;
        let entry = self.entries.entry(segment_id).or_default();
        entry.holdings.push(HoldingEntry { id, extent, disk_bytes });
        entry.disk_bytes += disk_bytes;
        (entry.held_buckets, entry.last_use_time) = (None, now);
        self.effects.extend(request_manifest(segment_id, entry, now));
    }

    fn remove_holding(&mut self, connection: ConnectionId, holding_id: HoldingId, segment_id: SegmentId) {
        let entry = self.entries.get_mut(&segment_id).expect("a segment outlives its holdings");
        let index = entry
            .holdings
            .iter()
            .position(|holding| holding.id == holding_id && holding.extent.connection == connection);
        entry.disk_bytes -=
            entry.holdings.swap_remove(index.expect("a segment lists its holdings")).disk_bytes;
        entry.held_buckets = None;
        self.holding_count -= 1;
    }

    /// Deletes the segments that are `is_dropped` on the workers. No later plan uses them.
    pub fn drop_segments(&mut self, is_dropped: impl Fn(&SegmentEntry) -> bool) {
        let dropped =
            self.entries.iter_mut().filter(|(_, entry)| !entry.holdings.is_empty() && is_dropped(entry));
        let mut segment_ids = Vec::new();
        for (segment_id, entry) in dropped {
            for holding in entry.holdings.drain(..) {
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
