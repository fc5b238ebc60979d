//! Simulated workers: a seeded scheduler, a clock of ticks, and a network of in-memory pipes.

use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Wake, Waker};

use plimsoll_memory::MemoryPool;
use plimsoll_protocol::execution::{Peer, WorkerId};
use plimsoll_protocol::{Result, bail, error};
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::sync::{Notify, oneshot};
use tokio_util::sync::CancellationToken;

use crate::TransportLimits;
use crate::connection::DeliveryMonitor;
use crate::endpoint::{ConnectionHandle, ConnectionId, Endpoint, TIMEOUT_TICK_COUNT};
use crate::shared_endpoint::SharedEndpoint;

pub(super) struct Worker {
    pub(super) peer: Peer,
    pub(super) endpoint: Arc<SharedEndpoint>,
    pub(super) pool: Arc<MemoryPool>,
    pub(super) crashed: CancellationToken,
    /// The tick before which none of its tasks run.
    pub(super) resume_tick: Cell<u32>,
    confirms_delivery: bool,
    dials: mpsc::Receiver<(Peer, ConnectionHandle)>,
}

/// The faults of one direction of a connection.
#[derive(Default)]
pub(super) struct Wire {
    /// The tick before which nothing is delivered.
    pub(super) resume_tick: Cell<u32>,
    pub(super) corrupts_next_chunk: Cell<bool>,
    pub(super) reset: CancellationToken,
}

struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, SeqCst);
    }
}

struct Task {
    future: Pin<Box<dyn Future<Output = Option<()>>>>,
    /// A task runs only after it is woken, so a lost wake-up is a deadlock here too.
    flag: Arc<WakeFlag>,
    worker: Option<Rc<Worker>>,
    /// Its relative chance of being chosen. Unequal weights give long and uneven delays.
    weight: u32,
}

pub(super) struct World {
    random: RefCell<StdRng>,
    tasks: RefCell<Vec<Task>>,
    /// The live workers.
    pub(super) workers: RefCell<Vec<Rc<Worker>>>,
    pub(super) wires: RefCell<Vec<Rc<Wire>>>,
    pub(super) tick: Cell<u32>,
    ticked: Notify,
    /// Whether the workers have the memory, and the queries the rows, for many frames in flight.
    pub(super) is_large: bool,
    pub(super) had_pipelined_stripe: Cell<bool>,
}

impl World {
    pub(super) fn new(seed: u64) -> Rc<Self> {
        Rc::new(Self {
            random: RefCell::new(StdRng::seed_from_u64(seed)),
            tasks: RefCell::default(),
            workers: RefCell::default(),
            wires: RefCell::default(),
            tick: Cell::new(0),
            ticked: Notify::new(),
            is_large: seed.is_multiple_of(9),
            had_pipelined_stripe: Cell::new(false),
        })
    }

    pub(super) fn draw<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.random.borrow_mut().random_range(range)
    }

    pub(super) fn choose<T: Clone>(&self, options: &[T]) -> Option<T> {
        options.choose(&mut self.random.borrow_mut()).cloned()
    }

    pub(super) fn start_worker(&self, pool_bytes: usize, socket_bytes: usize) {
        let peer = Peer {
            worker_id: WorkerId(self.draw(0..u64::MAX)),
            exchange_address: ([127, 0, 0, 1], 0).into(),
        };
        let (sender, dials) = mpsc::channel();
        let dial = Box::new(move |peer, handle| drop(sender.send((peer, handle))));
        let (window_bytes, stripe_count) =
            (1 << self.draw(20..24), self.draw(1..=if self.is_large { 8 } else { 2 }));
        let limits =
            TransportLimits { socket_bytes, window_bytes, stripe_count, ..TransportLimits::default() };
        self.workers.borrow_mut().push(Rc::new(Worker {
            endpoint: Arc::new(SharedEndpoint::new(peer.worker_id, limits, dial)),
            peer,
            pool: MemoryPool::new(pool_bytes),
            crashed: CancellationToken::new(),
            resume_tick: Cell::new(0),
            confirms_delivery: self.draw(0..2) == 0,
            dials,
        }));
    }

    /// A task of a worker pauses and crashes with it.
    pub(super) fn spawn(&self, worker: Option<&Rc<Worker>>, future: impl Future<Output = ()> + 'static) {
        let crashed = worker.map_or_else(CancellationToken::new, |worker| worker.crashed.clone());
        self.tasks.borrow_mut().push(Task {
            future: Box::pin(crashed.run_until_cancelled_owned(future)),
            flag: Arc::new(WakeFlag(AtomicBool::new(true))),
            worker: worker.cloned(),
            weight: 1 << self.draw(0..6),
        });
    }

    /// Polls one runnable task, and checks the invariants. Returns false if there is none.
    pub(super) fn run_step(self: &Rc<Self>) -> bool {
        let is_paused = |worker: &Rc<Worker>| worker.resume_tick.get() > self.tick.get();
        let runnable: Vec<(usize, u32)> = (self.tasks.borrow().iter().enumerate())
            .filter(|(_, task)| task.flag.0.load(SeqCst) && !task.worker.as_ref().is_some_and(is_paused))
            .map(|(index, task)| (index, task.weight))
            .collect();
        let Ok(&(index, _)) = runnable.choose_weighted(&mut self.random.borrow_mut(), |(_, weight)| *weight)
        else {
            return false;
        };
        let mut task = self.tasks.borrow_mut().swap_remove(index);
        task.flag.0.store(false, SeqCst);
        if task.future.as_mut().poll(&mut Context::from_waker(&Waker::from(task.flag.clone()))).is_pending() {
            self.tasks.borrow_mut().push(task);
        } else {
            drop(task);
        }
        for worker in self.workers.borrow().iter() {
            worker.endpoint.update_state(|endpoint| {
                endpoint.check_invariants();
                self.had_pipelined_stripe.update(|had| had || endpoint.has_pipelined_stripe());
            });
            for (peer, handle) in worker.dials.try_iter() {
                let dial = self.clone().dial(worker.clone(), peer.worker_id, handle.clone());
                self.spawn(Some(worker), run_connection(worker.clone(), handle, dial));
            }
        }
        true
    }

    pub(super) fn advance_clock(&self) {
        self.tick.set(self.tick.get() + 1);
        for worker in
            self.workers.borrow().iter().filter(|worker| worker.resume_tick.get() <= self.tick.get())
        {
            worker.endpoint.update_state(Endpoint::handle_tick);
        }
        self.ticked.notify_waiters();
    }

    /// Drops all tasks, which refer back to the world.
    pub(super) fn stop(&self) {
        self.tasks.take();
    }

    async fn wait_for_tick(&self, tick: u32) {
        while self.tick.get() < tick {
            self.ticked.notified().await;
        }
    }

    async fn dial(
        self: Rc<Self>,
        dialer: Rc<Worker>,
        peer_id: WorkerId,
        handle: ConnectionHandle,
    ) -> Result<DuplexStream> {
        let deadline = self.tick.get() + TIMEOUT_TICK_COUNT;
        dialer.endpoint.update_state(|endpoint| endpoint.begin_dial(&handle))?;
        loop {
            let peer = self.workers.borrow().iter().find(|worker| worker.peer.worker_id == peer_id).cloned();
            let peer = peer.ok_or_else(|| error!(ConnectionFailure, "connection refused"))?;
            let ((near_end, far_end), (response_sender, response)) =
                (self.create_connection(), oneshot::channel());
            let (acceptor, dialer_id) =
                (peer.clone(), ConnectionId { worker_id: dialer.peer.worker_id, ..handle.id });
            self.spawn(Some(&peer), async move {
                if let Ok(handle) =
                    acceptor.endpoint.update_state(|endpoint| endpoint.accept_connection(dialer_id))
                {
                    let _ = response_sender.send(());
                    run_connection(acceptor, handle, async { Ok(far_end) }).await;
                }
            });
            tokio::select! {
                biased;
                () = self.wait_for_tick(deadline) => bail!(ConnectionFailure, "connection timed out"),
                response = response => if response.is_ok() {
                    dialer.endpoint.update_state(|endpoint| endpoint.establish_connection(&handle))?;
                    return Ok(near_end);
                },
            }
            self.wait_for_tick(self.tick.get() + 1).await;
        }
    }

    fn create_connection(self: &Rc<Self>) -> (DuplexStream, DuplexStream) {
        let capacity = 1 << self.draw(13..20);
        let [(near_end, near_relay), (far_end, far_relay)] = [duplex(capacity), duplex(capacity)];
        let [(near_reader, near_writer), (far_reader, far_writer)] =
            [near_relay, far_relay].map(tokio::io::split);
        for (mut reader, mut writer) in [(near_reader, far_writer), (far_reader, near_writer)] {
            let (world, wire) = (self.clone(), Rc::new(Wire::default()));
            self.wires.borrow_mut().push(wire.clone());
            self.spawn(None, async move {
                let relay = async {
                    let mut chunk = Vec::with_capacity(capacity);
                    while reader.read_buf(&mut chunk).await.is_ok_and(|byte_count| byte_count > 0) {
                        world.wait_for_tick(wire.resume_tick.get()).await;
                        if wire.corrupts_next_chunk.take() {
                            let index = world.draw(0..chunk.len());
                            chunk[index] ^= 1 << world.draw(0..8);
                        }
                        let (head, tail) = chunk.split_at(world.draw(0..chunk.len()));
                        for part in [head, tail] {
                            writer.write_all(part).await.ok()?;
                            yield_now().await;
                        }
                        chunk.clear();
                    }
                    Some(())
                };
                wire.reset.run_until_cancelled(relay).await;
                let _ = writer.shutdown().await;
                world.wires.borrow_mut().retain(|other| !Rc::ptr_eq(other, &wire));
            });
        }
        (near_end, far_end)
    }
}

async fn run_connection(
    worker: Rc<Worker>,
    handle: ConnectionHandle,
    connect: impl Future<Output = Result<DuplexStream>>,
) {
    let connect = async { Ok((connect.await?, Kernel { confirms_delivery: worker.confirms_delivery })) };
    crate::connection::run_connection(&worker.endpoint, &handle, connect).await
}

/// Confirms delivery at any time, even of bytes that a fault then loses, or never.
struct Kernel {
    confirms_delivery: bool,
}

impl DeliveryMonitor for Kernel {
    async fn wait_for_delivery(&self) -> std::io::Result<()> {
        if !self.confirms_delivery {
            std::future::pending::<()>().await;
        }
        yield_now().await;
        Ok(())
    }
}

pub(super) async fn yield_now() {
    let mut has_yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}
