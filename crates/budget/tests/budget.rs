//! Pools, accounts and planning budgets.

use std::hint::black_box;
use std::time::Duration;

use plimsoll_budget::{Account, CountingAllocator, PlanningBudget, Pool, check_budget};
use plimsoll_protocol::{ErrorKind, Result};
use tokio::sync::oneshot;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

const MIB: usize = 1 << 20;

#[tokio::test]
async fn small_reservation_passes_a_waiting_large_one() {
    let pool = Pool::new("tests", 100 * MIB);
    let first = pool.reserve(75 * MIB).await.unwrap();
    let mut second = std::pin::pin!(pool.reserve(10 * MIB));
    assert!(tokio::time::timeout(Duration::from_millis(50), &mut second).await.is_err());
    assert!(pool.is_contended());
    pool.reserve(MIB).await.unwrap();
    drop(first);
    second.await.unwrap();
    assert_eq!(pool.reserve(76 * MIB).await.err().unwrap().kind, ErrorKind::OutOfMemory);
}

#[tokio::test]
async fn reservation_evicts_the_oldest_value_that_is_not_pinned() {
    let (pool, mut values) = (Pool::new("tests", 100 * MIB), Vec::new());
    for index in 0..3 {
        values.push(pool.reserve(25 * MIB).await.unwrap().cache_value(index));
    }
    let _pinned = values[0].pin_value();
    pool.reserve(25 * MIB).await.unwrap();
    let remaining: Vec<_> = values.iter().filter_map(|value| Some(*value.pin_value()?)).collect();
    assert_eq!(remaining, [0, 2]);
}

#[test]
fn full_account_accepts_small_charges_but_may_not_keep_them() {
    let pool = Pool::new("tests", 4 * MIB);
    let account = Account::new(&pool);
    let large_charge = account.charge_bytes(3 * MIB + (64 << 10)).unwrap();
    assert!(account.charge_bytes(17 << 10).is_err());
    let _small_charge = account.charge_bytes(16 << 10).unwrap();
    assert!(account.check_headroom(0.0).is_err());
    Account::new(&pool).check_headroom(1.0).unwrap();
    drop(large_charge);
    account.check_headroom(1.0).unwrap();
}

#[tokio::test]
async fn task_stops_at_the_memory_limit_and_returns_its_memory() {
    let pool = Pool::new("tests", 16 * MIB);
    let allocate_blocks = || {
        let mut blocks = Vec::new();
        for _ in 0..100 {
            blocks.push(black_box(vec![1u8; MIB]));
            std::thread::sleep(Duration::from_millis(1));
            check_budget();
        }
        Ok(())
    };
    let outcome = PlanningBudget::new(&pool).run_task(allocate_blocks).await;
    assert_eq!(outcome.unwrap_err().kind, ErrorKind::OutOfMemory);
    pool.reserve(pool.get_max_bytes()).await.unwrap();
}

#[tokio::test]
async fn endless_parsing_leaves_the_callers_thread_and_stops_when_dropped() {
    let (budget, (sender, receiver)) =
        (PlanningBudget::new(&Pool::new("tests", MIB)), oneshot::channel::<()>());
    let parse_forever = move || -> Result<()> {
        loop {
            black_box(&sender);
            check_budget();
        }
    };
    let parsing = budget.run_parsing_task(1, parse_forever);
    assert!(tokio::time::timeout(Duration::from_millis(100), parsing).await.is_err());
    assert!(receiver.await.is_err());
}

/// Makes a plan of 5 MiB, with 20 MiB more in the meantime.
async fn build_plan(budget: &PlanningBudget) -> Result<Vec<u8>> {
    let build = || {
        let (plan, _temporary) = black_box((vec![0u8; 5 * MIB], vec![0u8; 20 * MIB]));
        std::thread::sleep(Duration::from_millis(2));
        check_budget();
        Ok(plan)
    };
    budget.run_plan_task(build).await
}

#[tokio::test]
async fn replaced_plans_are_not_charged() {
    let budget = PlanningBudget::new(&Pool::new("tests", 100 * MIB));
    for _ in 0..30 {
        build_plan(&budget).await.unwrap();
        assert_eq!(budget.get_heap_bytes() / MIB, 5);
    }
}

#[tokio::test]
async fn accepted_statements_are_planned_again_in_a_full_pool() {
    let pool = Pool::new("tests", 200 * MIB);
    let budgets = [(); 24].map(|()| PlanningBudget::new(&pool));
    for budget in &budgets {
        build_plan(budget).await.unwrap();
    }
    let _later_statement = pool.reserve(29 * MIB).await.unwrap();
    let tasks =
        budgets.clone().map(|budget| tokio::spawn(async move { build_plan(&budget).await.map(drop) }));
    for task in tasks {
        task.await.unwrap().unwrap();
    }
}
