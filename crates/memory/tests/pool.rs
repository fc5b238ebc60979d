use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use plimsoll_memory::{
    Buffer, MemoryPool, QueryMemory, Reservation, Revocable, ScratchRequest, Usage, get_allocation_bytes,
};
use plimsoll_protocol::execution::{Priority, QueryClass};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const CAPACITY_BYTES: usize = 1600;

fn create_priority(deadline: u64) -> Priority {
    Priority { class: QueryClass::Long, deadline }
}

fn poll_once<T>(future: Pin<&mut impl Future<Output = T>>) -> Option<T> {
    match future.poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(value) => Some(value),
        Poll::Pending => None,
    }
}

fn open_account(pool: &Arc<MemoryPool>, minimum_bytes: usize, deadline: u64) -> QueryMemory {
    poll_once(pin!(pool.open_account(minimum_bytes, create_priority(deadline)))).unwrap()
}

/// Releases exactly what it is asked for.
struct Holder(Mutex<Reservation>);

impl Holder {
    fn new(memory: &QueryMemory, bytes: usize) -> Arc<Self> {
        let mut reservation = memory.create_reservation(Usage::Stream);
        assert!(reservation.try_grow(bytes));
        let holder = Arc::new(Self(Mutex::new(reservation)));
        memory.register_holder(Arc::downgrade(&holder) as _);
        holder
    }
}

impl Revocable for Holder {
    fn get_revocable_bytes(&self) -> usize {
        self.0.lock().get_bytes()
    }

    fn revoke(&self, bytes: usize) {
        let kept_bytes = self.get_revocable_bytes().saturating_sub(bytes);
        self.0.lock().shrink_to(kept_bytes);
    }
}

#[test]
fn a_minimum_is_granted_in_a_full_pool() {
    let pool = MemoryPool::new(CAPACITY_BYTES);
    let mut guaranteed = open_account(&pool, 400, 1).create_reservation(Usage::State);
    let mut borrowed = open_account(&pool, 0, 0).create_reservation(Usage::Stream);
    assert!(!borrowed.try_grow(1201) && borrowed.try_grow(1200));
    assert!(!guaranteed.try_grow(401) && !guaranteed.try_grow(usize::MAX) && guaranteed.try_grow(400));
    drop((guaranteed, borrowed));
    assert_eq!(pool.get_reserved_bytes(), 0);
}

#[test]
fn a_lowered_minimum_frees_the_bytes_that_are_not_in_use() {
    let pool = MemoryPool::new(CAPACITY_BYTES);
    let memory = open_account(&pool, 400, 0);
    let mut reservation = memory.create_reservation(Usage::Stream);
    assert!(reservation.try_grow(300));
    memory.lower_minimum(250);
    assert_eq!(pool.get_reserved_bytes(), 300);
    drop(reservation);
    assert_eq!(pool.get_reserved_bytes(), 150);
}

#[test]
fn a_transferred_reservation_lasts_until_the_last_holder_of_the_account_is_dropped() {
    let pool = MemoryPool::new(CAPACITY_BYTES);
    let memory = open_account(&pool, 0, 0);
    let holder = Holder::new(&memory, 100);
    let mut reservation = memory.create_reservation(Usage::State);
    assert!(reservation.try_grow(400));
    reservation.transfer_to_account();
    drop(memory);
    assert_eq!(pool.get_reserved_bytes(), 500);
    drop(holder);
    assert_eq!(pool.get_reserved_bytes(), 0);
}

#[test]
fn state_leaves_headroom_for_streams() {
    let memory = open_account(&MemoryPool::new(CAPACITY_BYTES), 0, 0);
    let mut state = memory.create_reservation(Usage::State);
    while state.try_grow(1) {}
    assert!((CAPACITY_BYTES * 3 / 4..CAPACITY_BYTES).contains(&state.get_bytes()));
    assert!(memory.create_reservation(Usage::Stream).try_grow(CAPACITY_BYTES - state.get_bytes()));
}

#[test]
fn only_less_urgent_queries_are_revoked_and_the_least_urgent_first() {
    let pool = MemoryPool::new(CAPACITY_BYTES);
    let holders = [(0, 600), (2, 500), (3, 500)]
        .map(|(deadline, bytes)| Holder::new(&open_account(&pool, 0, deadline), bytes));
    let list_held_bytes = || holders.each_ref().map(|holder| holder.get_revocable_bytes());
    let mut reservation = open_account(&pool, 0, 1).create_reservation(Usage::Stream);
    assert!(!reservation.try_grow(700) && reservation.try_grow_revoking(700));
    assert_eq!(list_held_bytes(), [600, 300, 0]);
    assert!(!reservation.try_grow_revoking(301));
    assert_eq!(list_held_bytes()[0], 600);
}

#[test]
fn a_minimum_passes_one_that_waits_for_revocation() {
    let pool = MemoryPool::new(CAPACITY_BYTES);
    let holder = Holder::new(&open_account(&pool, 0, 0), 1500);
    let memory = open_account(&pool, 0, 1);
    let mut large = pin!(memory.raise_minimum(800));
    assert!(poll_once(large.as_mut()).is_none());
    let _small = open_account(&pool, 50, 2);
    assert!(!holder.0.lock().try_grow(1), "memory that a waiter needs was lent");
    assert!(poll_once(pin!(pool.wait_for_pressure())).is_some());
    pool.revoke_for_waiters();
    poll_once(large).unwrap();
    assert_eq!(holder.get_revocable_bytes(), 750);
}

#[test]
fn small_holders_are_revoked_for_a_waiter_although_other_queries_keep_starting() {
    let pool = MemoryPool::new(CAPACITY_BYTES);
    let borrower = open_account(&pool, 0, 0);
    let holders = Vec::from_iter((0..300).map(|_| Holder::new(&borrower, 5)));
    let mut large = pin!(pool.open_account(800, create_priority(1)));
    let round_count = (0..100).position(|_| {
        drop(open_account(&pool, 50, 2));
        pool.revoke_for_waiters();
        poll_once(large.as_mut()).is_some()
    });
    assert!(matches!(round_count, Some(16..=17)), "{round_count:?}");
    assert_eq!(holders.iter().map(|holder| holder.get_revocable_bytes()).sum::<usize>(), 800);
}

#[test]
fn a_raised_minimum_is_taken_from_a_more_urgent_borrower() {
    let pool = MemoryPool::new(CAPACITY_BYTES);
    let memory = open_account(&pool, 100, 1);
    let holder = Holder::new(&open_account(&pool, 0, 0), 1500);
    let mut raise = pin!(memory.raise_minimum(300));
    assert!(poll_once(raise.as_mut()).is_none());
    pool.revoke_for_waiters();
    poll_once(raise).unwrap();
    assert_eq!(holder.get_revocable_bytes(), 1200);
    assert!(memory.create_reservation(Usage::State).try_grow(400));
}

#[test]
fn a_cancelled_waiter_withholds_nothing() {
    let pool = MemoryPool::new(CAPACITY_BYTES);
    let mut reservation = open_account(&pool, 1000, 0).create_reservation(Usage::Stream);
    let cancelled = open_account(&pool, 0, 1);
    assert!(poll_once(pin!(cancelled.raise_minimum(1000))).is_none() && !reservation.try_grow(1001));
    drop(cancelled);
    assert!(reservation.try_grow(CAPACITY_BYTES));
}

fn try_acquire(request: &ScratchRequest) -> bool {
    poll_once(pin!(request.wait_until_granted())).is_some()
}

#[test]
fn scratch_that_can_never_be_granted_is_refused() {
    let pool = MemoryPool::new(CAPACITY_BYTES);
    let [first, second] = [0, 1].map(|deadline| open_account(&pool, 100, deadline));
    assert!(first.request_scratch(1401).is_err());
    let request = first.request_scratch(1400).unwrap();
    assert!(!try_acquire(&request) && second.request_scratch(1301).is_err());
    assert!(try_acquire(&second.request_scratch(1300).unwrap()));
    drop(second);
    assert!(try_acquire(&request));
    open_account(&pool, 100, 2);
}

#[test]
fn scratch_revokes_and_withholds_memory_only_once_it_fits_beside_the_minimums() {
    let pool = MemoryPool::new(CAPACITY_BYTES);
    let (running, request) =
        (open_account(&pool, 600, 0), open_account(&pool, 0, 1).request_scratch(1000).unwrap());
    assert!(!try_acquire(&request));
    let holder = Holder::new(&open_account(&pool, 0, 2), 1000);
    pool.revoke_for_waiters();
    assert_eq!(holder.get_revocable_bytes(), 1000);
    drop(running);
    assert!(!try_acquire(&request) && !holder.0.lock().try_grow(1));
    pool.revoke_for_waiters();
    assert!(try_acquire(&request));
    drop(request);
    assert_eq!(pool.get_reserved_bytes(), 600);
}

#[test]
fn scratch_is_contended_by_memory_that_only_other_queries_have_borrowed() {
    let pool = MemoryPool::new(CAPACITY_BYTES);
    let [first, second] = [0, 1].map(|deadline| open_account(&pool, 100, deadline));
    let mut reservation = second.create_reservation(Usage::Scratch);
    assert!(reservation.try_grow(800));
    assert!(first.is_scratch_contended(1000) && !second.is_scratch_contended(1000));
}

#[test]
fn younger_scratch_passes_a_request_only_while_older_scratch_excludes_it() {
    let memory = open_account(&MemoryPool::new(CAPACITY_BYTES), 0, 0);
    let [first, second, third, fourth] =
        [1000, 1400, 200, 200].map(|bytes| memory.request_scratch(bytes).unwrap());
    assert_eq!([&first, &second, &third].map(try_acquire), [true, false, true]);
    assert!(!second.is_oldest());
    drop(first);
    assert_eq!([&second, &fourth].map(try_acquire), [false, false]);
    drop(third);
    assert!(second.is_oldest() && try_acquire(&second));
}

#[test]
fn a_panic_in_a_revocation_fails_only_the_query_of_its_holder() {
    struct PanickingHolder;

    impl Revocable for PanickingHolder {
        fn get_revocable_bytes(&self) -> usize {
            CAPACITY_BYTES
        }

        fn revoke(&self, _: usize) {
            panic!("injected panic");
        }
    }

    let pool = MemoryPool::new(CAPACITY_BYTES);
    let [requester, victim] = [0, 1].map(|deadline| open_account(&pool, 0, deadline));
    let panicking_holder = Arc::new(PanickingHolder);
    victim.register_holder(Arc::downgrade(&panicking_holder) as _);
    let _holder = Holder::new(&victim, CAPACITY_BYTES);
    let mut reservation = requester.create_reservation(Usage::Stream);
    assert!(reservation.try_grow_revoking(100) && reservation.try_grow_revoking(200));
    assert!(requester.check_revocations().is_ok() && victim.check_revocations().is_err());
}

#[test]
fn a_buffer_owns_the_cost_of_its_allocation() {
    let pool = MemoryPool::new(10_000);
    let mut source = open_account(&pool, 0, 0).create_reservation(Usage::Stream);
    let buffer = Buffer::try_allocate(&mut source, 5000).unwrap();
    assert_eq!((pool.get_reserved_bytes(), source.get_bytes()), (Buffer::compute_cost(5000), 0));
    assert!(pool.get_reserved_bytes() >= get_allocation_bytes(5000) + size_of::<Buffer>());
    assert!(Buffer::try_allocate(&mut source, 5000).is_none());
    drop(buffer);
    assert_eq!(pool.get_reserved_bytes(), 0);
}

#[test]
fn random_operations_keep_the_ledger_exact() {
    const MINIMUMS: [usize; 3] = [0, 200, 500];
    let (pool, mut random) = (MemoryPool::new(CAPACITY_BYTES), StdRng::seed_from_u64(1));
    let mut accounts =
        MINIMUMS.map(|bytes| vec![open_account(&pool, bytes, 0).create_reservation(Usage::Stream)]);
    let count_bytes =
        |reservations: &[Reservation]| reservations.iter().map(Reservation::get_bytes).sum::<usize>();
    for _ in 0..100_000 {
        let (index, bytes) = (random.random_range(0..MINIMUMS.len()), random.random_range(0..400));
        let reservations = &mut accounts[index];
        let available_bytes = CAPACITY_BYTES - pool.get_reserved_bytes()
            + MINIMUMS[index].saturating_sub(count_bytes(reservations));
        match random.random_range(0..6) {
            0 | 1 => assert_eq!(reservations[0].try_grow(bytes), bytes <= available_bytes),
            2 => reservations[0].shrink_to(bytes),
            3 if bytes <= reservations[0].get_bytes() => {
                let part = reservations[0].split(bytes);
                reservations.push(part);
            }
            4 if reservations.len() > 1 => {
                let part = reservations.remove(1);
                reservations[0].merge(part);
            }
            _ => reservations.truncate(1),
        }
        assert_eq!(reservations[0].get_consumer_bytes(), count_bytes(reservations));
        let committed = accounts
            .iter()
            .zip(MINIMUMS)
            .map(|(reservations, minimum)| count_bytes(reservations).max(minimum));
        assert_eq!(pool.get_reserved_bytes(), committed.sum::<usize>());
    }
}
