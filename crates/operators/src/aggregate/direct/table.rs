//! One direct table, which any number of lanes can update.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use plimsoll_memory::{PoolShare, Reservation};
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, Partitioning, get_decoded_width, vectorize};
use plimsoll_protocol::Result;

use super::DirectSchema;
use super::input::DirectInput;
use super::keys::KeyLayout;
use super::segments::{
    EncodedRows, PackedGroups, SEGMENT_BITS, SEGMENT_SLOT_COUNT, Segment, Shard, Tick, get_segment_bytes,
    get_shard_index,
};
use super::states::StateLayout;
use crate::aggregate::{get_max_partial_bytes, lock_partitions, spin_until_some};

const TICK_ROWS: usize = 1 << 14;
/// A segment is idle after this many ticks, or after one row for every two slots of the table if that is later.
const MIN_IDLE_TICKS: usize = 16;
/// The same, once memory has been refused.
const MIN_IDLE_TICKS_AFTER_REFUSAL: usize = 2;
/// A larger table evicts idle segments even while memory is spare.
const MAX_UNSWEPT_BYTES: usize = 64 << 20;
/// The segments that a table allocates however few groups they have.
pub const MAX_SPARSE_SEGMENT_COUNT: usize = 64;
/// A table whose layout is small allocates one more for every this many rows. Most of its segments will become dense,
/// and until then their groups would be kept and emitted twice.
const ROWS_PER_SPARSE_SEGMENT: usize = 16;
/// All segments of a small layout take at most this, and at most this fraction of the pool.
const MAX_SMALL_LAYOUT_BYTES: usize = 16 << 20;
const SMALL_LAYOUT_POOL_DIVISOR: usize = 8;
/// The rows after which a layout is judged.
const MIN_TRIAL_ROWS: usize = 1 << 17;
/// A table that fails within its trial is given up if its dictionaries take more than this.
const MAX_REPLANNED_KEY_BYTES: usize = 32 << 10;

pub struct TableConfig {
    pub shard_bits: u32,
    pub max_segment_count: usize,
    /// See [`StateLayout::plan`].
    pub headroom_bits: u32,
    pub max_replica_bits: u32,
    /// A lane's own table is given up when it is nearly full. The shared one gets a new layout.
    pub is_shared: bool,
}

struct Layout {
    keys: KeyLayout,
    states: StateLayout,
    /// Covers the layout and its shards' directories.
    reservation: Reservation,
}

/// Groups that have left a table, to be emitted while it is unlocked.
pub struct RemovedGroups {
    layout: Arc<Layout>,
    groups: PackedGroups,
    segments: Vec<Segment>,
    reservation: Reservation,
}

impl RemovedGroups {
    fn from_segments(layout: &Arc<Layout>, (segments, reservation): (Vec<Segment>, Reservation)) -> Self {
        Self { layout: layout.clone(), groups: PackedGroups::default(), segments, reservation }
    }

    pub fn emit_state_rows(
        self,
        schema: &DirectSchema,
        emit: &mut dyn FnMut(Batch) -> Result<()>,
    ) -> Result<()> {
        let Self { layout, mut groups, segments, mut reservation } = self;
        let (Layout { keys, states, .. }, types) = (&*layout, &schema.grouping.output_types);
        let (key_types, state_types) = types.split_at(schema.grouping.spec.keys.len());
        let row_bytes = types.iter().map(get_decoded_width).sum::<usize>() + keys.bound_string_bytes();
        // A serialized float sum takes at most twice the bytes of its limbs.
        let max_row_count =
            (MAX_BATCH_BYTES / (row_bytes + 16 * states.format.word_count)).clamp(1, MAX_BATCH_ROWS);
        let mut segments = segments.into_iter();
        loop {
            let mut freed_bytes = 0;
            while groups.slot_numbers.len() < max_row_count
                && let Some(segment) = segments.next()
            {
                freed_bytes += size_of_val(&segment.1[..]);
                groups.append_segment(segment, &states.format);
            }
            reservation.shrink_to(reservation.get_bytes() - freed_bytes);
            let row_count @ 1.. = groups.slot_numbers.len().min(max_row_count) else { return Ok(()) };
            let mut columns = keys.decode_keys(groups.slot_numbers.drain(..row_count).as_slice(), key_types);
            let slots = groups.slots.drain(..row_count * states.format.word_count);
            let carries = groups.carries.drain(..row_count * states.format.carried_fields.len());
            columns.extend(states.decode_states(
                (slots.as_slice(), carries.as_slice()),
                &schema.aggregates,
                state_types,
            ));
            emit(Batch::new(columns, row_count))?;
        }
    }
}

/// The groups of one layout and its extensions.
struct Generation {
    /// They are dropped before `layout`, whose reservation covers their directories.
    shards: Vec<Mutex<Shard>>,
    layout: Arc<Layout>,
    /// The rows that were offered, and those of them that found no segment.
    row_count: AtomicUsize,
    missed_row_count: AtomicUsize,
}

impl Generation {
    /// Returns `None` if the generation must be replaced before it takes `input`.
    fn encode_keys(&self, input: &DirectInput) -> Option<Vec<u32>> {
        (!self.is_ineffective() && self.layout.states.covers_arguments(input))
            .then(|| self.layout.keys.encode_keys(input))?
    }

    /// Whether most rows still miss after every dense segment could have been allocated.
    fn is_ineffective(&self) -> bool {
        let warmup_row_count = MIN_TRIAL_ROWS + self.layout.keys.segment_count * SEGMENT_SLOT_COUNT / 4;
        self.missed_row_count.load(Relaxed) > warmup_row_count.max(self.row_count.load(Relaxed) / 3 * 2)
    }

    fn evict_shard(&self, shard: &mut Shard) -> RemovedGroups {
        RemovedGroups::from_segments(&self.layout, shard.evict_all_segments())
    }

    fn remove_groups(self, removed: &mut Vec<RemovedGroups>) {
        removed.extend(self.shards.iter().map(|shard| self.evict_shard(&mut shard.lock())));
    }
}

enum LayoutFailure {
    UnsuitableInput,
    /// The next batch tries again.
    RefusedMemory,
}

pub struct DirectTable {
    schema: Arc<DirectSchema>,
    config: TableConfig,
    generation: RwLock<Option<Generation>>,
    /// The bytes up to which the table keeps idle segments. It is claimed once the table is no longer small.
    pool_share: OnceLock<PoolShare>,
}

impl DirectTable {
    pub fn new(schema: &Arc<DirectSchema>, config: TableConfig) -> Self {
        Self { schema: schema.clone(), config, generation: RwLock::default(), pool_share: OnceLock::new() }
    }

    /// Aggregates `input`, and returns the rows that it has no slot for. Returns `None`, with the table empty and no
    /// row taken, if such input does not suit the table.
    pub fn update(&self, input: &DirectInput, removed: &mut Vec<RemovedGroups>) -> Option<Vec<u32>> {
        let encode_keys = |generation: &Option<Generation>| generation.as_ref()?.encode_keys(input);
        let mut guard = self.generation.read();
        let mut slot_numbers = encode_keys(&guard);
        if slot_numbers.is_none() {
            drop(guard);
            let mut generation = self.generation.write();
            slot_numbers = encode_keys(&generation);
            if slot_numbers.is_none() {
                let adapted = match self.adapt_layout(generation.take(), input, removed) {
                    Ok(adapted) => generation.insert(adapted),
                    Err(LayoutFailure::UnsuitableInput) => return None,
                    Err(LayoutFailure::RefusedMemory) => return Some((0..input.row_count as u32).collect()),
                };
                slot_numbers =
                    Some(adapted.layout.keys.encode_keys(input).expect("the layout was made for this input"));
            }
            guard = RwLockWriteGuard::downgrade(generation);
        }
        Some(self.update_generation(guard.as_ref()?, input, slot_numbers?, removed))
    }

    /// Like [`Self::update`], but returns `None`, and changes nothing, unless the present layout covers `input`.
    pub fn update_if_covered(
        &self,
        input: &DirectInput,
        removed: &mut Vec<RemovedGroups>,
    ) -> Option<Vec<u32>> {
        let guard = self.generation.read();
        let generation = guard.as_ref()?;
        let mut slot_numbers = generation.encode_keys(input)?;
        // An operand of 0 changes no slot. That of a selected row causes no allocation either.
        let unselected_rows = &input.unselected_rows;
        let selected_row = (0..).zip(unselected_rows).take_while(|&(row, &other)| row == other).count();
        unselected_rows.iter().for_each(|&row| slot_numbers[row as usize] = slot_numbers[selected_row]);
        let mut missed_rows = self.update_generation(generation, input, slot_numbers, removed);
        missed_rows.retain(|row| unselected_rows.binary_search(row).is_err());
        Some(missed_rows)
    }

    /// Returns the rows that found no slot.
    fn update_generation(
        &self,
        generation: &Generation,
        input: &DirectInput,
        slot_numbers: Vec<u32>,
        removed: &mut Vec<RemovedGroups>,
    ) -> Vec<u32> {
        let tick = (generation.row_count.fetch_add(input.row_count, Relaxed) / TICK_ROWS) as Tick;
        let encoded =
            EncodedRows { slot_numbers, operands: generation.layout.states.encode_operands(input), tick };
        let mut missed_rows = Vec::new();
        let mut update_shard = |shard: &mut Shard, rows: Option<&[u32]>| {
            missed_rows.extend(self.update_shard(generation, shard, &encoded, rows, removed))
        };
        if let [shard] = &generation.shards[..] {
            update_shard(&mut spin_until_some(|| shard.try_lock()).unwrap_or_else(|| shard.lock()), None);
        } else {
            let partitioning = self.partition_rows(&encoded.slot_numbers);
            for (index, mut shard) in lock_partitions(&generation.shards, &partitioning) {
                update_shard(&mut shard, Some(&partitioning.get_all_rows()[partitioning.get_range(index)]));
            }
        }
        generation.missed_row_count.fetch_add(missed_rows.len(), Relaxed);
        missed_rows
    }

    fn partition_rows(&self, slot_numbers: &[u32]) -> Partitioning {
        let shard_bits = self.config.shard_bits;
        let mut shard_indexes = Vec::with_capacity(slot_numbers.len());
        vectorize!(shard_indexes.extend(
            slot_numbers.iter().map(move |number| get_shard_index(number >> SEGMENT_BITS, shard_bits))
        ));
        Partitioning::new(&shard_indexes, 1 << shard_bits)
    }

    /// Aggregates `rows`, allocating the segments that they justify. Returns the rows that remain.
    fn update_shard(
        &self,
        generation: &Generation,
        shard: &mut Shard,
        encoded: &EncodedRows,
        rows: Option<&[u32]>,
        removed: &mut Vec<RemovedGroups>,
    ) -> Vec<u32> {
        let layout = &generation.layout;
        let (format, mut groups) = (&layout.states.format, PackedGroups::default());
        let mut missed_rows = shard.update_slots(encoded, rows, format, &mut groups);
        if !missed_rows.is_empty() && self.try_grow_shard(generation, shard, encoded, &missed_rows, removed) {
            missed_rows = shard.update_slots(encoded, Some(&missed_rows), format, &mut groups);
        }
        if !groups.slots.is_empty() {
            let no_segments = (Vec::new(), shard.reservation.create_sibling());
            removed.push(RemovedGroups { groups, ..RemovedGroups::from_segments(layout, no_segments) });
        }
        missed_rows
    }

    /// Returns whether it allocated a segment for `missed_rows`.
    ///
    /// An idle segment may save nothing, so a table that outgrows its share while memory is short evicts those. A
    /// segment in use saves more for each byte than a join's table does, so it may cause a revocation.
    fn try_grow_shard(
        &self,
        generation: &Generation,
        shard: &mut Shard,
        encoded: &EncodedRows,
        missed_rows: &[u32],
        removed: &mut Vec<RemovedGroups>,
    ) -> bool {
        let (memory, shard_bits) = (&self.schema.context.memory, self.config.shard_bits);
        let layout = &generation.layout;
        let table_bytes = shard.reservation.get_bytes() << shard_bits;
        let segment_count = table_bytes / get_segment_bytes(layout.states.format.word_count);
        let layout_bytes = layout.keys.segment_count * get_segment_bytes(layout.states.format.word_count);
        let is_small = layout_bytes
            <= MAX_SMALL_LAYOUT_BYTES.min(memory.get_pool_capacity_bytes() / SMALL_LAYOUT_POOL_DIVISOR);
        let earned_count = if is_small && !self.schema.is_merge {
            generation.row_count.load(Relaxed) / ROWS_PER_SPARSE_SEGMENT
        } else {
            0
        };
        let max_sparse_count =
            (MAX_SPARSE_SEGMENT_COUNT + earned_count).saturating_sub(segment_count) >> shard_bits;
        let indexes = shard.select_entries(encoded, missed_rows, max_sparse_count);
        if indexes.is_empty() {
            return false;
        }
        let is_granted = table_bytes <= get_max_partial_bytes(memory) && shard.try_allocate(&indexes);
        if !is_granted {
            // These rows miss for lack of memory, not because their groups are sparse.
            generation.missed_row_count.store(0, Relaxed);
        }
        let min_idle_ticks = match is_granted {
            true => MIN_IDLE_TICKS.max(segment_count * SEGMENT_SLOT_COUNT / 2 / TICK_ROWS),
            false => MIN_IDLE_TICKS_AFTER_REFUSAL,
        };
        let sweep_interval_ticks = (min_idle_ticks / 4).max(4 * layout.keys.segment_count / TICK_ROWS);
        let exceeds_share = segment_count > MAX_SPARSE_SEGMENT_COUNT
            && table_bytes > self.pool_share.get_or_init(|| memory.claim_pool_share()).get_bytes();
        if usize::from(encoded.tick.wrapping_sub(shard.last_sweep)) > sweep_interval_ticks
            && (!is_granted || table_bytes > MAX_UNSWEPT_BYTES || exceeds_share && !memory.has_spare_memory())
        {
            shard.last_sweep = encoded.tick;
            let segments = shard.evict_idle_segments(encoded.tick, min_idle_ticks);
            removed.push(RemovedGroups::from_segments(layout, segments));
        }
        is_granted
    }

    /// Returns a generation that covers `input`: `previous` with an extended layout, or else an empty one.
    fn adapt_layout(
        &self,
        previous: Option<Generation>,
        input: &DirectInput,
        removed: &mut Vec<RemovedGroups>,
    ) -> std::result::Result<Generation, LayoutFailure> {
        let TableConfig { max_segment_count, headroom_bits, max_replica_bits, .. } = self.config;
        let key_types = self.schema.grouping.get_key_types();
        let plan_keys = |previous| {
            KeyLayout::plan(key_types, input, previous, max_segment_count, max_replica_bits)
                .ok_or(LayoutFailure::UnsuitableInput)
        };
        let plan_states = |previous, may_be_narrow: bool| {
            StateLayout::plan(
                &self.schema,
                input,
                previous,
                headroom_bits,
                self.config.is_shared && may_be_narrow,
            )
            .ok_or(LayoutFailure::UnsuitableInput)
        };
        let Some(mut previous) = previous else {
            return self.try_create_generation(plan_keys(None)?, plan_states(None, true)?, None);
        };
        let (layout, row_count) = (previous.layout.clone(), *previous.row_count.get_mut());
        let (is_effective, covers_arguments) =
            (!previous.is_ineffective(), layout.states.covers_arguments(input));
        // A layout that was planned from far fewer rows than `input` has is not worth keeping.
        if is_effective
            && 4 * row_count >= input.row_count
            && covers_arguments
            && let Some(keys) = layout.keys.try_extend(input, max_segment_count)
            && let Ok(generation) =
                self.try_create_generation(keys, layout.states.clone(), Some(&mut previous))
        {
            return Ok(generation);
        }
        let segment_count = previous.shards[0].get_mut().reservation.get_bytes()
            / get_segment_bytes(layout.states.format.word_count);
        previous.remove_groups(removed);
        let are_keys_many = covers_arguments
            && row_count < MIN_TRIAL_ROWS
            && layout.keys.get_allocated_bytes() > MAX_REPLANNED_KEY_BYTES;
        if !is_effective || are_keys_many || !self.config.is_shared && segment_count > max_segment_count / 2 {
            return Err(LayoutFailure::UnsuitableInput);
        }
        // The keys may have left their earlier ranges.
        let may_move = self.config.is_shared && row_count >= MIN_TRIAL_ROWS;
        let keys = plan_keys(Some(&layout.keys))
            .or_else(|failure| if may_move { plan_keys(None) } else { Err(failure) })?;
        // A narrow layout has little slack for arguments whose ranges go on growing.
        let may_be_narrow = covers_arguments || row_count < MIN_TRIAL_ROWS;
        self.try_create_generation(keys, plan_states(Some(&layout.states), may_be_narrow)?, None)
    }

    /// If the memory is granted, moves the groups of `original`, whose layout `keys` and `states` extend.
    fn try_create_generation(
        &self,
        keys: KeyLayout,
        states: StateLayout,
        original: Option<&mut Generation>,
    ) -> std::result::Result<Generation, LayoutFailure> {
        let (shard_bits, mut reservation) =
            (self.config.shard_bits, self.schema.context.reservation.create_sibling());
        let layout_bytes =
            2 * size_of::<Layout>() + keys.get_allocated_bytes() + states.get_allocated_bytes();
        if !reservation
            .try_grow_revoking(layout_bytes + Shard::measure_directory(shard_bits, keys.segment_count))
        {
            return Err(LayoutFailure::RefusedMemory);
        }
        let create_shard = |index| {
            Shard::new(
                index,
                shard_bits,
                keys.segment_count,
                states.format.word_count,
                reservation.create_sibling(),
            )
        };
        let mut shards: Vec<_> = (0..1 << shard_bits).map(create_shard).collect();
        let [row_count, missed_row_count] = original.map_or_else(Default::default, |original| {
            for shard in &mut original.shards {
                shard
                    .get_mut()
                    .move_entries(&mut shards, |number| keys.renumber_segment(&original.layout.keys, number));
            }
            [&mut original.row_count, &mut original.missed_row_count].map(std::mem::take)
        });
        let (layout, shards) =
            (Arc::new(Layout { keys, states, reservation }), shards.into_iter().map(Mutex::new));
        Ok(Generation { layout, shards: shards.collect(), row_count, missed_row_count })
    }

    /// Empties the table.
    pub fn remove_all_groups(&self, removed: &mut Vec<RemovedGroups>) {
        self.generation.write().take().into_iter().for_each(|generation| generation.remove_groups(removed));
    }

    /// Removes a part of the groups that is small enough to balance lanes. Returns `None` if the table is empty.
    pub fn remove_some_groups(&self) -> Option<RemovedGroups> {
        let guard = self.generation.read();
        let generation = guard.as_ref()?;
        let mut shard =
            generation.shards.iter().map(Mutex::lock).find(|shard| shard.reservation.get_bytes() > 0)?;
        let segments = shard.evict_next_segments((generation.layout.keys.segment_count / 256).max(128));
        Some(RemovedGroups::from_segments(&generation.layout, segments))
    }

    pub fn get_revocable_bytes(&self) -> usize {
        let guard = self.generation.try_read();
        guard.as_deref().and_then(Option::as_ref).map_or(0, |Generation { layout, shards, .. }| {
            let shard_bytes =
                shards.iter().filter_map(Mutex::try_lock).map(|shard| shard.reservation.get_bytes());
            layout.reservation.get_bytes() + shard_bytes.sum::<usize>()
        })
    }

    /// Passes the groups of shards that are not locked to `store`, until `*bytes` are released.
    pub fn revoke(&self, bytes: &mut usize, store: &mut dyn FnMut(Batch) -> Result<()>) {
        if let Some(Some(generation)) = self.generation.try_read().as_deref() {
            for mut shard in generation.shards.iter().filter_map(Mutex::try_lock) {
                if *bytes == 0 {
                    return;
                }
                *bytes = bytes.saturating_sub(shard.reservation.get_bytes());
                self.schema.context.move_revoked_rows(|| {
                    generation.evict_shard(&mut shard).emit_state_rows(&self.schema, store)
                });
            }
        }
        if let Some(mut generation) = self.generation.try_write().filter(|_| *bytes > 0) {
            generation.take_if(|generation| {
                generation.shards.iter_mut().all(|shard| shard.get_mut().reservation.get_bytes() == 0)
            });
        }
    }
}
