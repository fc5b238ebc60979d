//! What all simulated processes share: the clock, the random numbers, the faults and the connections.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use plimsoll_protocol::control::{ConnectionId, CoordinatorMessage, Registration, WorkerMessage};
use plimsoll_protocol::execution::{QueryId, StageCommand, WorkerId};
use plimsoll_protocol::failure::Resource;
use rand::Rng;
use rand::rngs::StdRng;

use crate::executor::Exchanges;
use crate::plans::Statement;

/// Processes are identified by their index, which a restart keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// The process dies and its connections close. A new one starts when the fault ends.
    CrashWorker(usize),
    CrashCoordinator(usize),
    /// Like a crash, but without closing the connections.
    PowerOffWorker(usize),
    PauseWorker(usize),
    PauseCoordinator(usize),
    DrainWorker(usize),
    StallDisk(usize),
    /// `resource` is an index of `Speeds`.
    SlowResource {
        worker: usize,
        resource: usize,
    },
    /// Another process leaves the worker a fifth of its CPU.
    ShareCpu(usize),
    /// A worker's accesses to the resource hang.
    HangStorage(usize, Resource),
    FillDisk(usize),
    CutPeers(usize, usize),
    /// Cuts a worker off from all others. Only it notices, when it sends its rows to one of them after computing.
    CutSender(usize),
    /// A worker's established connections go silent, though new ones open. Only it notices, by an execution's first probe.
    SilenceConnections(usize),
    /// The worker's spill quota is too small for any query.
    ShrinkSpillQuota(usize),
    /// The files of tables are missing on the worker.
    UnmountTables(usize),
    /// A worker cannot write to the store, which only a query's first partition does, after computing.
    MountStoreReadOnly(usize),
    /// Holds up what a worker sends to a coordinator.
    CutUpstream {
        worker: usize,
        coordinator: usize,
    },
    CutDownstream {
        worker: usize,
        coordinator: usize,
    },
    StoreOutage,
    /// The store refuses the writes of each merge that has started.
    FailMerges,
    /// One worker's requests to the storage fail, or are denied.
    FailStorage {
        worker: usize,
        is_denied: bool,
    },
    /// Closes the control connections of a worker, which keeps running.
    ResetConnections(usize),
    /// A process that starts meanwhile has half of the pool.
    HalvePool(usize),
}

impl Fault {
    /// Returns a worker whose queries the fault may interrupt.
    pub fn get_worker(self) -> Option<usize> {
        match self {
            Self::CrashWorker(worker)
            | Self::PowerOffWorker(worker)
            | Self::PauseWorker(worker)
            | Self::StallDisk(worker)
            | Self::FillDisk(worker)
            | Self::HangStorage(worker, _)
            | Self::FailStorage { worker, .. }
            | Self::CutPeers(worker, _)
            | Self::CutSender(worker)
            | Self::CutUpstream { worker, .. }
            | Self::CutDownstream { worker, .. } => Some(worker),
            _ => None,
        }
    }
}

/// A defect that the simulation must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    IgnoreRecalls,
    DeliverSplitsTwice,
    OmitReleases,
    IgnoreCreateCondition,
    InheritOutputsTwice,
    LoseInheritedOutputs,
    /// The rows that a fenced worker has read arrive in the next execution's merge.
    AcceptFencedOutputs,
}

pub enum Upstream {
    Register(Registration),
    Message(WorkerMessage),
    Close,
}

/// A TCP connection: messages may be delayed without limit, but are neither lost nor reordered.
pub struct Connection {
    pub worker: usize,
    pub coordinator: usize,
    pub upstream: VecDeque<Upstream>,
    /// `None` closes the connection.
    pub downstream: VecDeque<Option<CoordinatorMessage>>,
}

pub struct Environment {
    pub has_partition_cache: bool,
    pub now: Duration,
    pub random: StdRng,
    /// The times at which each active fault began and ends.
    pub faults: BTreeMap<Fault, (Duration, Duration)>,
    pub bug: Option<PlantedBug>,
    pub connections: Vec<Connection>,
    /// The connections that each coordinator's process has accepted and not closed.
    pub accepted: Vec<Vec<ConnectionId>>,
    pub exchanges: Exchanges,
    pub statements: BTreeMap<QueryId, Statement>,
    pub worker_indexes: BTreeMap<WorkerId, usize>,
}

impl Environment {
    pub fn has_fault(&self, fault: Fault) -> bool {
        self.faults.contains_key(&fault)
    }

    pub fn has_lasted(&self, fault: Fault, duration: Duration) -> bool {
        self.faults.get(&fault).is_some_and(|(start_time, _)| self.now > *start_time + duration)
    }

    pub fn get_connection(&mut self, id: ConnectionId) -> &mut Connection {
        &mut self.connections[id.0 as usize]
    }

    /// Returns a new connection, unless the coordinator cannot be reached.
    pub fn connect(&mut self, worker: usize, coordinator: usize) -> Option<ConnectionId> {
        let obstacles = [
            Fault::CrashCoordinator(coordinator),
            Fault::PauseCoordinator(coordinator),
            Fault::CutUpstream { worker, coordinator },
            Fault::CutDownstream { worker, coordinator },
        ];
        if obstacles.into_iter().any(|fault| self.has_fault(fault)) {
            return None;
        }
        let id = ConnectionId(self.connections.len() as u64);
        self.connections.push(Connection { worker, coordinator, upstream: [].into(), downstream: [].into() });
        self.accepted[coordinator].push(id);
        Some(id)
    }

    pub fn send_downstream(&mut self, id: ConnectionId, message: &CoordinatorMessage) {
        let copy_count = match (self.bug, message) {
            (Some(PlantedBug::OmitReleases), CoordinatorMessage::Release(_)) => 0,
            (
                Some(PlantedBug::DeliverSplitsTwice),
                CoordinatorMessage::Command(_, StageCommand::AssignSplit { .. }),
            ) => 2,
            _ => 1,
        };
        self.get_connection(id).downstream.extend(std::iter::repeat_n(Some(message.clone()), copy_count));
    }

    pub fn send_upstream(&mut self, id: ConnectionId, message: WorkerMessage) {
        if !matches!((self.bug, &message), (Some(PlantedBug::IgnoreRecalls), WorkerMessage::Recalled(_))) {
            self.get_connection(id).upstream.push_back(Upstream::Message(message));
        }
    }

    pub fn receive_upstream(&mut self, id: ConnectionId) -> Option<Upstream> {
        let Connection { worker, coordinator, ref upstream, .. } = self.connections[id.0 as usize];
        let has_arrived =
            !upstream.is_empty() && self.draw_arrival(Fault::CutUpstream { worker, coordinator });
        self.get_connection(id).upstream.pop_front_if(|_| has_arrived)
    }

    pub fn receive_downstream(&mut self, id: ConnectionId) -> Option<Option<CoordinatorMessage>> {
        let Connection { worker, coordinator, ref downstream, .. } = self.connections[id.0 as usize];
        let has_arrived =
            !downstream.is_empty() && self.draw_arrival(Fault::CutDownstream { worker, coordinator });
        self.get_connection(id).downstream.pop_front_if(|_| has_arrived)
    }

    fn draw_arrival(&mut self, cut: Fault) -> bool {
        !self.has_fault(cut) && self.random.random_bool(0.85)
    }
}
