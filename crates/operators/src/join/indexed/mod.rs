//! Joins coded batches with a build input that is small, such as one range of the partition cache.
//!
//! The build rows stay in coded columns, beside an [index](ordered_index). A probe batch keeps its own columns, and gets
//! a selection and the gathered codes of the build columns.
//!
//! The worker runs pipelines in turn: into [`IndexedJoin`], out of it, through [`IndexedProbe`] if there is one, and out of
//! that. If the build rows do not fit, have a frequent key or are revoked, they move to the [`HashJoin`] with their match
//! flags. The probe rows that have not met them are then that join's probe input.

mod ordered_index;
mod table;

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use plimsoll_memory::{Reservation, Revocable, Usage, get_allocation_bytes};
use plimsoll_page::format::MAX_PAGE_BYTES;
use plimsoll_page::{Batch, CodedBatch};
use plimsoll_protocol::Result;

use self::table::IndexedTable;
use super::HashJoin;
use super::plan::{BUILD, PROBE};
use crate::pipeline::{Operator, Output, Source, Step};
use crate::spool::Spool;

struct ResidentTable {
    table: IndexedTable,
    _reservation: Reservation,
}

enum State {
    Collecting(Vec<CodedBatch>, Reservation),
    Resident(Arc<ResidentTable>),
    /// The rows move once no probe holds the table, which is also when its match flags are complete.
    Evicted(Arc<ResidentTable>),
    /// The build rows are in the hybrid join.
    Moved,
    Finished,
}

/// As an [`Operator`] it takes the build rows, and as a [`Source`], which emits nothing, it indexes them.
pub struct IndexedJoin {
    join: Arc<HashJoin>,
    /// It is locked while rows move.
    state: Mutex<State>,
    revocable_bytes: AtomicUsize,
    max_row_bytes: AtomicUsize,
}

impl IndexedJoin {
    /// `join` must have a key, no position column and no stage of hot keys.
    pub fn new(join: &Arc<HashJoin>) -> Arc<Self> {
        join.context.register_holder(Self {
            join: join.clone(),
            state: Mutex::new(State::Collecting(Vec::new(), join.context.reservation.create_sibling())),
            revocable_bytes: 0.into(),
            max_row_bytes: 0.into(),
        })
    }

    /// Returns `None` if the hybrid join has all build rows, of which there may be none.
    pub fn try_start_probe(self: &Arc<Self>) -> Option<Arc<IndexedProbe>> {
        matches!(*self.state.lock(), State::Resident(_))
            .then(|| Arc::new(IndexedProbe { build: self.clone(), remaining_rows: OnceLock::new() }))
    }

    /// Returns false unless the locked `state` has taken the selected rows of `batch`.
    fn try_collect(&self, state: &mut State, batch: &CodedBatch) -> bool {
        let (State::Collecting(batches, reservation), plan) = (state, &self.join.plan) else { return false };
        let batch = match plan.sides[BUILD].combine_key_nulls(|column| batch.columns[column].get_nulls()) {
            None => batch.clone(),
            Some(_) if plan.emits_unmatched_rows(BUILD) => return false,
            Some(validity) => batch.clone().retain_rows(validity.inner()),
        };
        if batch.count_selected_rows() == 0 {
            return true;
        }
        let batch = batch.compact().release_unused_entries();
        let (bytes, row_bytes) = (
            batch.measure_heap_bytes(get_allocation_bytes) + 4 * size_of::<CodedBatch>(),
            batch.bound_row_bytes(),
        );
        if reservation.get_bytes() + bytes > self.join.decoded.max_bytes
            || row_bytes > MAX_PAGE_BYTES
            || !reservation.try_grow_revoking(bytes)
        {
            return false;
        }
        self.revocable_bytes.store(reservation.get_bytes(), Relaxed);
        self.max_row_bytes.fetch_max(row_bytes, Relaxed);
        batches.push(batch);
        true
    }

    /// Moves the rows of the locked `state` to the hybrid join, unless a probe still holds them.
    /// A revocation must not pass `may_stay_decoded`, which would revoke in turn.
    fn move_rows(&self, state: &mut State, may_stay_decoded: bool) -> Result<()> {
        let join = &self.join;
        self.revocable_bytes.store(0, Relaxed);
        match std::mem::replace(state, State::Moved) {
            State::Collecting(batches, mut reservation) => {
                for batch in batches {
                    let bytes = batch.measure_heap_bytes(get_allocation_bytes);
                    batch.materialize(&mut |rows| {
                        join.add_stored_rows(join.plan.sides[BUILD].add_match_column(rows), may_stay_decoded)
                    })?;
                    reservation.shrink_to(reservation.get_bytes() - bytes);
                }
            }
            State::Resident(resident) | State::Evicted(resident) => match Arc::try_unwrap(resident) {
                Ok(resident) => {
                    join.has_earlier_matches.store(true, Relaxed);
                    for batch in resident.table.iterate_stored_rows() {
                        batch.materialize(&mut |rows| join.add_stored_rows(rows, false))?;
                    }
                }
                Err(resident) => *state = State::Evicted(resident),
            },
            unchanged @ (State::Moved | State::Finished) => *state = unchanged,
        }
        Ok(())
    }
}

impl Operator for IndexedJoin {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        self.push_coded(batch.into(), output)
    }

    fn accepts_codes(&self) -> bool {
        true
    }

    fn push_coded(&self, batch: CodedBatch, output: &mut dyn Output) -> Result<()> {
        let mut state = self.state.lock();
        if self.try_collect(&mut state, &batch) {
            return Ok(());
        }
        self.move_rows(&mut state, true)?;
        drop(state);
        self.join.push_coded(batch, output)
    }
}

impl Source for IndexedJoin {
    fn step(&self, _: &mut dyn Output) -> Result<Step> {
        let (state, plan) = (&mut *self.state.lock(), &self.join.plan);
        let State::Collecting(batches, reservation) = state else { return Ok(Step::Finished) };
        // Ranges are sized by the peak of the node's own consumer, so the temporary memory has another.
        let (collected_bytes, mut temporary) =
            (reservation.get_bytes(), self.join.context.memory.create_reservation(Usage::Stream));
        if !batches.is_empty()
            && let (added_bytes, temporary_bytes) = IndexedTable::bound_build_bytes(batches)
            && reservation.try_grow_revoking(added_bytes)
            && temporary.try_grow_revoking(temporary_bytes)
            && let Some(table) = IndexedTable::try_build(plan, batches)
        {
            batches.clear();
            let bytes = table.measure_heap_bytes().min(reservation.get_bytes());
            self.revocable_bytes.store(bytes, Relaxed);
            *state =
                State::Resident(Arc::new(ResidentTable { table, _reservation: reservation.split(bytes) }));
            return Ok(Step::Finished);
        }
        drop(temporary);
        reservation.shrink_to(collected_bytes);
        self.move_rows(state, true).map(|()| Step::Finished)
    }

    fn get_max_row_bytes(&self) -> usize {
        self.max_row_bytes.load(Relaxed)
    }
}

impl Revocable for IndexedJoin {
    fn get_revocable_bytes(&self) -> usize {
        self.revocable_bytes.load(Relaxed)
    }

    fn revoke(&self, _bytes: usize) {
        if let Some(mut state) = self.state.try_lock() {
            self.join.context.move_revoked_rows(|| self.move_rows(&mut state, false));
        }
    }
}

/// As an [`Operator`] it takes the probe rows. As a [`Source`] it then emits what the join owes for its build rows.
pub struct IndexedProbe {
    build: Arc<IndexedJoin>,
    /// The probe rows that came after an eviction.
    remaining_rows: OnceLock<Arc<Spool>>,
}

impl IndexedProbe {
    fn get_remaining_rows(&self) -> &Arc<Spool> {
        let HashJoin { context, plan, .. } = &*self.build.join;
        self.remaining_rows
            .get_or_init(|| Spool::new_cold(context, plan.sides[PROBE].get_input_types().to_vec()))
    }

    /// Returns the probe input of the hybrid join, or `None` if the join is complete. The source must be exhausted.
    pub fn find_remaining_rows(&self) -> Option<Arc<dyn Source>> {
        matches!(*self.build.state.lock(), State::Moved).then(|| self.get_remaining_rows().clone() as _)
    }
}

impl Operator for IndexedProbe {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        self.push_coded(batch.into(), output)
    }

    fn accepts_codes(&self) -> bool {
        true
    }

    fn push_coded(&self, batch: CodedBatch, output: &mut dyn Output) -> Result<()> {
        let IndexedJoin { join, state, .. } = &*self.build;
        let resident =
            if let State::Resident(resident) = &*state.lock() { Some(resident.clone()) } else { None };
        match resident {
            Some(resident) => {
                let row_count = batch.count_selected_rows();
                resident.table.match_batch(&join.plan, &join.context, batch, output)?;
                join.count_completed_rows(row_count);
                join.plan.shared.iter().for_each(|shared| shared.count_input_rows(row_count));
            }
            None => self.get_remaining_rows().push_coded(batch, output)?,
        }
        let state = &mut *state.lock();
        if matches!(state, State::Evicted(_)) { self.build.move_rows(state, false) } else { Ok(()) }
    }

    fn get_max_row_bytes(&self) -> usize {
        self.build.max_row_bytes.load(Relaxed)
    }
}

impl Source for IndexedProbe {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        let mut state = self.build.state.lock();
        let State::Resident(resident) = &*state else {
            return self.build.move_rows(&mut state, false).map(|()| Step::Finished);
        };
        let resident = resident.clone();
        *state = State::Finished;
        self.build.revocable_bytes.store(0, Relaxed);
        drop(state);
        resident.table.emit_build_rows(&self.build.join.plan, output).map(|()| Step::Finished)
    }

    fn get_max_row_bytes(&self) -> usize {
        Operator::get_max_row_bytes(self)
    }
}
