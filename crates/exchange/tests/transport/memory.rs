//! Exchanges hold little memory, and return it on demand.

use std::sync::Arc;

use arrow::array::Int64Array;
use arrow::datatypes::DataType;
use futures::future::join_all;
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, decode_batches, encode_batch};
use plimsoll_protocol::ErrorKind;
use plimsoll_protocol::exchange::{get_inbox_minimum_bytes, get_outbox_minimum_bytes};
use plimsoll_protocol::execution::{Priority, QueryClass};

use crate::cluster::*;

#[tokio::test]
async fn stalled_receiver_of_highly_compressed_pages_holds_only_its_window() {
    const SENDER_COUNT: usize = 24;
    const BATCH_COUNT: usize = 200;
    let values = Int64Array::from_iter_values((0..MAX_BATCH_ROWS as i64).map(|row| row % 4));
    let batch = Batch::new(vec![Arc::new(values)], MAX_BATCH_ROWS);
    let pages = encode_batch(&batch);
    assert!(batch.get_decoded_bytes() > 30 * pages.get_all().bytes.len());

    let (workers, peers) = start_workers(SENDER_COUNT + 1, &WorkerOptions::default());
    let inbox = workers[0].open_inbox(0, SENDER_COUNT);
    let outboxes: Vec<_> = workers[1..].iter().map(|worker| worker.open_outbox(0, &peers[..1])).collect();
    for outbox in &outboxes {
        (0..BATCH_COUNT).for_each(|_| outbox.push(&pages).unwrap());
    }
    wait_until(|| workers[0].pool.get_reserved_bytes() > 1 << 20).await;
    wait_until(|| workers[0].transport.get_metrics().connection_count == SENDER_COUNT).await;

    let finish = async {
        let row_counts = join_all(outboxes.iter().map(|outbox| outbox.finish())).await;
        inbox.complete(row_counts.into_iter().map(|counts| counts.unwrap()[0]).sum());
    };
    let drain = async {
        let mut row_count = 0;
        while inbox.wait_for_frame().await.unwrap().is_some() {
            for batch in decode_batches(&[DataType::Int64], &inbox.try_take(0).unwrap().unwrap()) {
                assert!(batch.as_ref().unwrap().get_decoded_bytes() <= MAX_BATCH_BYTES);
                row_count += batch.unwrap().row_count;
            }
        }
        row_count
    };
    let ((), row_count) = run_with_timeout(async { tokio::join!(finish, drain) }).await;
    assert_eq!(row_count, SENDER_COUNT * BATCH_COUNT * MAX_BATCH_ROWS);
    assert!(
        workers[0].memory.get_peak_bytes() < 2600 << 10,
        "of 300 MiB decoded, the receiver held too much"
    );
}

#[tokio::test]
async fn revocation_moves_borrowed_backlog_and_frames_to_disk() {
    let options = WorkerOptions::default();
    let (workers, peers) = start_workers(3, &options);
    let inboxes = [workers[1].open_inbox(0, 1), workers[2].open_inbox(0, 1)];
    let outbox = workers[0].open_outbox(0, &peers[1..]);
    (0..50).for_each(|index| {
        outbox.broadcast(encode_rows(index * 100..(index + 1) * 100, 1000, 1).get_all()).unwrap()
    });
    assert!(workers[0].memory.get_peak_bytes() < 7 << 20, "5 MB for two destinations are stored twice");
    wait_until(|| workers[1].pool.get_reserved_bytes() > 1 << 20).await;

    for (worker, kept_bytes) in workers.iter().zip([get_outbox_minimum_bytes(2), get_inbox_minimum_bytes(1)])
    {
        let priority = Priority { class: QueryClass::Short, deadline: 0 };
        let revoke = async {
            loop {
                worker.pool.revoke_for_waiters();
                tokio::task::yield_now().await;
            }
        };
        let admit = worker.pool.open_account(options.pool_bytes - kept_bytes, priority);
        run_with_timeout(async {
            tokio::select! { _ = admit => {}, () = revoke => {} }
        })
        .await;
        assert!(worker.space.get_written_bytes() > 0);
    }

    let finish = async {
        let row_counts = outbox.finish().await.unwrap();
        inboxes.iter().zip(row_counts).for_each(|(inbox, row_count)| inbox.complete(row_count));
    };
    let drain = join_all(inboxes.iter().map(|inbox| receive_keys(inbox, 1000)));
    for keys in run_with_timeout(async { tokio::join!(finish, drain) }).await.1 {
        assert!(keys.unwrap().into_iter().eq(0..5000));
    }
}

#[tokio::test]
async fn senders_discard_a_spilled_backlog_once_the_inboxes_are_dropped() {
    let (workers, peers) = start_workers(2, &WorkerOptions { pool_bytes: 1 << 20, ..Default::default() });
    let inboxes = [workers[0].open_inbox(0, 1), workers[1].open_inbox(0, 1)];
    let outbox = workers[0].open_outbox(0, &peers);
    (0..50).for_each(|_| outbox.push(&encode_rows(0..100, 1000, 2)).unwrap());
    run_with_timeout(inboxes[1].wait_for_frame()).await.unwrap();
    assert!(workers[0].directory.get_used_bytes() > 0);
    drop(inboxes);
    assert_eq!(run_with_timeout(outbox.finish()).await.unwrap(), [2500, 2500]);
    drop(outbox);
    join_all(workers.iter().map(Worker::wait_until_released)).await;
}

#[tokio::test]
async fn dropped_outbox_releases_its_backlog_and_the_receivers_credit() {
    let (workers, peers) = start_workers(2, &WorkerOptions { pool_bytes: 1 << 20, ..Default::default() });
    let (inbox, outbox) = (workers[1].open_inbox(0, 1), workers[0].open_outbox(0, &peers[1..]));
    (0..50).for_each(|_| outbox.push(&encode_rows(0..100, 1000, 1)).unwrap());
    run_with_timeout(inbox.wait_for_frame()).await.unwrap();
    drop(outbox);
    workers[0].wait_until_released().await;
    let is_at_minimum = || workers[1].pool.get_reserved_bytes() == get_inbox_minimum_bytes(1);
    wait_until(|| inbox.try_take(0).unwrap().is_none() && is_at_minimum()).await;
}

#[tokio::test]
async fn exchange_does_not_open_without_its_minimum() {
    let worker =
        Worker::start(0, &WorkerOptions { pool_bytes: get_inbox_minimum_bytes(1) - 1, ..Default::default() });
    let result = worker.transport.open_inbox(create_exchange_id(0), 1, &worker.memory, &worker.space);
    assert_eq!(result.err().unwrap().kind, ErrorKind::OutOfMemory);
}
