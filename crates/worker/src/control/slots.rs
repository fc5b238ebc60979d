//! The worker's decision on which executions may run now. It does no I/O.
//!
//! A request gets a *slot* if both hold:
//!
//! - Its minimum reservation fits beside those of all other slots. This keeps the cap.
//! - Its expected memory fits beside the *claims* of the executions of its class that have earlier deadlines, or
//!   there are none. This avoids spilling. Any others yield their memory to it, or it to them.
//!
//! A request with scratch also waits until that fits beside the other minimums. It claims nothing meanwhile, so
//! later requests pass it, as they pass one that waits for its share of the spill index. Once it has waited for a lease and only
//! those are in its way, it is *promoted*: it counts as an overdue restart, and keeps its room until it ends.
//!
//! A restart goes first and needs only the former, since it must start within a fixed time. Once it is overdue, it
//! [preempts](super::preemption) running executions.
//!
//! A running execution that no longer fits beside earlier running ones is *suspended*: it takes no further splits,
//! since it would only spill their rows.
//!
//! An execution with [tasks](plimsoll_protocol::steps) needs only the former, unless four earlier ones have yet to read their input.
//! Its task is suspended on this worker until it fits beside the earlier tasks, and beside what the other earlier executions really
//! hold, since those often wait for other workers.
//!
//! A grant is tentative until its execution starts, and is recalled if an earlier deadline needs the room. Every
//! worker orders requests alike, so the first in the cluster waits only for running executions, whichever
//! coordinator sent it.

use std::collections::{BTreeMap, BTreeSet};

use plimsoll_memory::compute_scratch_capacity;
use plimsoll_protocol::control::{
    ConnectionId, LEASE_TICK_COUNT, Precedence, SlotRequest, WorkerMessage, compute_admission_bytes,
};
use plimsoll_protocol::execution::{
    ExecutionId, ExecutionMetrics, FULL_SPILL_INDEX_SHARE, Priority, QueryClass, StageCommand,
};

use super::state::Effect;

/// Small short queries have this fraction of the pool in addition.
const SHORT_RESERVE_DIVISOR: u64 = 16;
/// A minimum counts as at least this fraction of the shared capacity, which bounds the number of executions.
const MAX_SHARED_SLOT_COUNT: u64 = 64;
/// The fraction of the pool with which an execution can begin while earlier ones are finishing.
const OVERLAP_DIVISOR: u64 = 5;
/// The minimum of a task that would be suspended leaves this fraction of the shared capacity to more urgent requests.
const URGENT_RESERVE_DIVISOR: u64 = 4;
/// A task that would be suspended gets no slot behind this many reading ones of its class, whose memory its minimum and inputs would take.
const MAX_READING_TASK_COUNT: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum GrantState {
    Waiting,
    Granted,
    Recalled,
    Running,
}

pub struct Slot {
    pub connection: ConnectionId,
    pub request: SlotRequest,
    /// A demotion changes this, but not the capacity from which the minimum was granted.
    pub priority: Priority,
    pub is_occupying: bool,
    pub metrics: ExecutionMetrics,
    /// The number of executions that started on this worker before this one did, or else before its request.
    pub start_index: u64,
    /// The coordinator has been asked to release the execution.
    pub is_preempted: bool,
    /// The consecutive ticks at which a small request had no grant, or an execution no thread or scratch.
    pub starved_tick_count: u32,
    tick_count: u32,
    is_promoted: bool,
    is_suspended: bool,
    state: GrantState,
}

impl Slot {
    pub fn is_running(&self) -> bool {
        self.state == GrantState::Running
    }

    pub fn get_precedence(&self) -> Precedence {
        match self.state {
            GrantState::Running => Precedence::Normal,
            _ if self.is_promoted => Precedence::OverdueRestart,
            _ => self.request.precedence,
        }
    }

    /// Returns the order of grants, which is equal on all workers once they have promoted the same requests.
    pub fn get_rank(&self) -> (Precedence, u64, ExecutionId) {
        (self.get_precedence(), self.priority.deadline, self.request.execution_id)
    }

    pub fn get_spill_index_share(&self) -> u32 {
        self.metrics.spill_index_share.max(self.request.spill_index_share)
    }
}

/// The capacity that a set of minimums leaves free.
#[derive(Clone, Copy)]
pub struct Capacity {
    shared_bytes: u64,
    short_reserve_bytes: u64,
    min_charge_bytes: u64,
    max_small_bytes: u64,
}

impl Capacity {
    /// Whether the request is of a short query that needs so little memory that it waits for no other.
    pub fn is_small(&self, request: &SlotRequest) -> bool {
        request.priority.class == QueryClass::Short
            && request.minimum_bytes.max(request.estimated_memory_bytes) <= self.max_small_bytes
    }

    /// Subtracts `request` if it fits, from the reserve first.
    pub fn try_take(&mut self, request: &SlotRequest) -> bool {
        let bytes = request.minimum_bytes.max(self.min_charge_bytes);
        let reserve_bytes = if self.is_small(request) { bytes.min(self.short_reserve_bytes) } else { 0 };
        let Some(shared_bytes) = self.shared_bytes.checked_sub(bytes - reserve_bytes) else { return false };
        self.shared_bytes = shared_bytes;
        self.short_reserve_bytes -= reserve_bytes;
        true
    }
}

/// The claims of a prefix of one class's executions.
#[derive(Clone, Copy, Default)]
struct Claims {
    bytes: u64,
    is_any_reading: bool,
    reading_task_count: u32,
}

impl Claims {
    /// `expected_bytes` is `None` for an execution that has read its input.
    fn add_claim(&mut self, used_bytes: u64, expected_bytes: Option<u64>) {
        self.bytes += used_bytes.max(expected_bytes.unwrap_or(0));
        self.is_any_reading |= expected_bytes.is_some();
    }
}

/// Returns `request` with a minimum that also keeps room for its scratch, on a worker with `pool_bytes`.
pub fn include_scratch(request: &SlotRequest, pool_bytes: u64) -> SlotRequest {
    let limit_bytes = compute_admission_bytes(pool_bytes);
    let scratch_only_bytes =
        (compute_scratch_capacity(pool_bytes as usize) as u64).saturating_sub(limit_bytes);
    let bytes = request.minimum_bytes + request.scratch_bytes.saturating_sub(scratch_only_bytes);
    SlotRequest { minimum_bytes: bytes.min(limit_bytes), ..*request }
}

pub struct Slots {
    pub pool_bytes: u64,
    pub capacity: Capacity,
    start_count: u64,
    /// An execution is requested on one connection only, because losing a connection ends its executions.
    slots: BTreeMap<ExecutionId, Slot>,
}

impl Slots {
    pub fn new(pool_bytes: u64) -> Self {
        let shared_bytes = compute_admission_bytes(pool_bytes);
        let capacity = Capacity {
            shared_bytes,
            short_reserve_bytes: pool_bytes / SHORT_RESERVE_DIVISOR,
            min_charge_bytes: shared_bytes / MAX_SHARED_SLOT_COUNT,
            max_small_bytes: pool_bytes / SHORT_RESERVE_DIVISOR / 2,
        };
        Self { pool_bytes, capacity, start_count: 0, slots: BTreeMap::new() }
    }

    /// Returns the largest minimum that can be granted.
    pub fn get_limit_bytes(&self) -> u64 {
        self.capacity.shared_bytes
    }

    pub fn list_slots(&self) -> impl Iterator<Item = &Slot> + Clone {
        self.slots.values()
    }

    pub fn add_request(&mut self, connection: ConnectionId, request: SlotRequest) {
        let state = GrantState::Waiting;
        let slot = Slot {
            connection,
            request,
            priority: request.priority,
            is_occupying: false,
            metrics: ExecutionMetrics::default(),
            start_index: self.start_count,
            is_preempted: false,
            starved_tick_count: 0,
            tick_count: 0,
            is_promoted: false,
            is_suspended: false,
            state,
        };
        self.slots.insert(request.execution_id, slot);
    }

    /// Does nothing if the execution has been removed.
    pub fn update_slot(&mut self, execution_id: ExecutionId, update: impl FnOnce(&mut Slot)) {
        self.slots.entry(execution_id).and_modify(update);
    }

    pub fn yield_grant(&mut self, execution_id: ExecutionId) {
        self.update_slot(execution_id, |slot| slot.state = GrantState::Waiting);
    }

    /// Makes a grant final and returns its minimum, or returns `None` if the execution has no tentative grant.
    pub fn start_execution(&mut self, execution_id: ExecutionId) -> Option<u64> {
        let slot = self.slots.get_mut(&execution_id)?;
        matches!(slot.state, GrantState::Granted | GrantState::Recalled).then(|| {
            (slot.state, slot.start_index, slot.starved_tick_count) =
                (GrantState::Running, self.start_count, 0);
            self.start_count += 1;
            slot.request.minimum_bytes
        })
    }

    pub fn remove_slot(&mut self, execution_id: ExecutionId) -> Option<Slot> {
        self.slots.remove(&execution_id)
    }

    /// Updates [`Slot::starved_tick_count`], promotes requests, and preempts for the slots that are starved.
    pub fn advance_tick(&mut self) -> Vec<Effect> {
        for slot in self.slots.values_mut() {
            let is_starved = slot.metrics.tasks.is_starved
                || slot.state == GrantState::Waiting && self.capacity.is_small(&slot.request);
            slot.starved_tick_count = if is_starved { slot.starved_tick_count + 1 } else { 0 };
            slot.tick_count += 1;
        }
        let passed = self.slots.values().filter(|slot| self.is_due_for_promotion(slot));
        for execution_id in Vec::from_iter(passed.map(|slot| slot.request.execution_id)) {
            self.update_slot(execution_id, |slot| slot.is_promoted = true);
        }
        self.preempt_executions(&self.list_starving_others())
    }

    fn is_due_for_promotion(&self, slot: &Slot) -> bool {
        let SlotRequest { minimum_bytes, scratch_bytes, spill_index_share, .. } = slot.request;
        let earlier =
            self.list_slots().filter(|other| other.is_running() && other.start_index < slot.start_index);
        !slot.is_running()
            && slot.tick_count >= LEASE_TICK_COUNT
            && (scratch_bytes > 0 || spill_index_share > 0)
            && earlier
                .clone()
                .map(|other| other.request.minimum_bytes.max(self.capacity.min_charge_bytes))
                .sum::<u64>()
                + minimum_bytes
                + scratch_bytes
                <= compute_scratch_capacity(self.pool_bytes as usize) as u64
            && earlier.map(Slot::get_spill_index_share).sum::<u32>() + spill_index_share
                <= FULL_SPILL_INDEX_SHARE
    }

    fn preempt_executions(&mut self, execution_ids: &[ExecutionId]) -> Vec<Effect> {
        let victims = self.slots.iter_mut().filter(|(id, _)| execution_ids.contains(id));
        Vec::from_iter(victims.map(|(id, slot)| {
            slot.is_preempted = true;
            Effect::Send(slot.connection, WorkerMessage::Preempted(*id))
        }))
    }

    /// Grants, recalls, preempts and suspends as the present requests require. The executions of
    /// a coordinator that `is_silent` get no splits, so they claim nothing.
    pub fn decide_grants(&mut self, is_silent: impl Fn(ConnectionId) -> bool) -> Vec<Effect> {
        let mut effects = self.preempt_executions(&self.list_displaced());
        // `free` is what is really free. `planned` is what would be free after all recalls and preemptions.
        let (mut free, mut planned) = (self.capacity, self.capacity);
        for slot in self.slots.values().filter(|slot| slot.state != GrantState::Waiting) {
            assert!(free.try_take(&slot.request), "the granted minimums exceed the capacity");
            if slot.is_running() && !slot.is_preempted {
                let request = if slot.is_promoted {
                    include_scratch(&slot.request, self.pool_bytes)
                } else {
                    slot.request
                };
                if !planned.try_take(&request) {
                    // Later requests must not take what it is waiting for.
                    planned.shared_bytes = 0;
                }
            }
        }
        let running = self.slots.values().filter(|slot| slot.is_running());
        let small = running.clone().filter(|slot| self.capacity.is_small(&slot.request));
        let mut small_user_ids = BTreeSet::from_iter(small.map(|slot| slot.request.user_id));
        // That of the running executions, and of the requests that precede the present one.
        let mut index_share: u32 = running.map(Slot::get_spill_index_share).sum();
        let mut slots = Vec::from_iter(self.slots.values_mut());
        slots.sort_by_key(|slot| slot.get_rank());

        let mut class_claims = [[Claims::default(); 3]; QueryClass::ALL.len()];
        for slot in slots {
            let SlotRequest { execution_id, estimated_memory_bytes, has_tasks, .. } = slot.request;
            let (used_bytes, is_reading) = (slot.metrics.memory_bytes, !slot.metrics.has_read_input);
            let is_passable = slot.get_precedence() != Precedence::OverdueRestart;
            let expected_bytes = estimated_memory_bytes.min(self.pool_bytes);
            let [all_claims, running_claims, task_claims] = &mut class_claims[slot.priority.class as usize];
            // A request suspends nothing, because it may be waiting for the minimum of a later execution.
            let claims = match (slot.is_running(), has_tasks) {
                (true, true) => *task_claims,
                (true, false) => *running_claims,
                (false, _) => *all_claims,
            };
            let urgent_reserve_bytes = self.capacity.shared_bytes / URGENT_RESERVE_DIVISOR;
            // Executions that have read their input are about to free their memory.
            let needed_bytes = match claims.is_any_reading {
                true => expected_bytes,
                false => expected_bytes.min(used_bytes + self.pool_bytes / OVERLAP_DIVISOR),
            };
            let mut fits = !is_reading
                || slot.get_precedence() != Precedence::Normal
                || self.capacity.is_small(&SlotRequest { priority: slot.priority, ..slot.request })
                || claims.bytes + needed_bytes <= self.pool_bytes
                || has_tasks
                    && !slot.is_running()
                    && claims.reading_task_count < MAX_READING_TASK_COUNT
                    && planned.shared_bytes >= slot.request.minimum_bytes + urgent_reserve_bytes;
            let required_bytes = slot.request.minimum_bytes + slot.request.scratch_bytes;
            let scratch_capacity_bytes = compute_scratch_capacity(self.pool_bytes as usize) as u64;
            // Scratch that a larger worker refused may never fit here. Such an attempt starts, and fails if it needs it.
            let awaits_scratch = slot.request.scratch_bytes > 0
                && required_bytes <= scratch_capacity_bytes
                && is_passable
                && !slot.is_running();
            if let taken_bytes @ 1.. = self.capacity.shared_bytes - planned.shared_bytes
                && awaits_scratch
            {
                fits &= taken_bytes + required_bytes <= scratch_capacity_bytes;
            }
            let mut awaits_index = false;
            if slot.request.spill_index_share > 0 && !slot.is_running() {
                index_share += slot.request.spill_index_share;
                awaits_index =
                    index_share > FULL_SPILL_INDEX_SHARE && slot.get_precedence() == Precedence::Normal;
                fits &= !awaits_index;
            }
            if !is_silent(slot.connection) && !awaits_scratch && !awaits_index {
                let reading_bytes = is_reading.then_some(expected_bytes);
                all_claims.add_claim(used_bytes, reading_bytes);
                all_claims.reading_task_count += u32::from(has_tasks && is_reading);
                if slot.is_running() {
                    running_claims.add_claim(used_bytes, reading_bytes);
                    task_claims
                        .add_claim(used_bytes, reading_bytes.map(|bytes| if has_tasks { bytes } else { 0 }));
                }
            }
            if slot.is_running() {
                if std::mem::replace(&mut slot.is_suspended, !fits) == fits {
                    effects.push(Effect::Command(execution_id, StageCommand::SetSuspended(!fits)));
                }
                continue;
            }
            let request =
                if is_passable { slot.request } else { include_scratch(&slot.request, self.pool_bytes) };
            // A user's further small requests leave room for another user's.
            let needs_spare_room =
                self.capacity.is_small(&request) && !small_user_ids.insert(request.user_id);
            let has_room =
                |mut capacity: Capacity| !needs_spare_room || (0..2).all(|_| capacity.try_take(&request));
            fits &= has_room(planned);
            if fits && !planned.try_take(&request) {
                fits = false;
                // Later requests must not take what it is waiting for.
                planned.shared_bytes = 0;
            }
            if !fits && slot.state == GrantState::Granted {
                slot.state = GrantState::Recalled;
                effects.push(Effect::Send(slot.connection, WorkerMessage::Recalled(execution_id)));
            } else if fits
                && slot.state == GrantState::Waiting
                && has_room(free)
                && free.try_take(&slot.request)
            {
                slot.state = GrantState::Granted;
                effects.push(Effect::Send(slot.connection, WorkerMessage::Granted(execution_id)));
            }
        }
        effects
    }
}
