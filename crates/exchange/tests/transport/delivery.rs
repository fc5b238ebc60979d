//! Every row arrives exactly once, whatever the memory, the row size and the distribution.

use futures::future::join_all;
use plimsoll_protocol::ErrorKind;
use plimsoll_protocol::exchange::{get_inbox_minimum_bytes, get_outbox_minimum_bytes};

use crate::cluster::*;

struct Shuffle {
    worker_count: usize,
    batch_count: i64,
    batch_rows: i64,
    value_bytes: usize,
    is_broadcast: bool,
    /// Whether producers wait while their outbox is congested.
    is_throttled: bool,
}

const SHUFFLE: Shuffle = Shuffle {
    worker_count: 4,
    batch_count: 40,
    batch_rows: 2000,
    value_bytes: 40,
    is_broadcast: false,
    is_throttled: true,
};

impl Shuffle {
    fn create_minimum_options(&self) -> WorkerOptions {
        let pool_bytes =
            get_inbox_minimum_bytes(self.worker_count) + get_outbox_minimum_bytes(self.worker_count);
        WorkerOptions { pool_bytes, socket_bytes: 64 << 10, ..Default::default() }
    }

    /// Runs the shuffle among new workers, checks the rows that each received, and returns the workers.
    async fn run(&self, options: WorkerOptions) -> Vec<Worker> {
        let count = self.worker_count;
        let (workers, peers) = start_workers(count, &options);
        let inboxes: Vec<_> = workers.iter().map(|worker| worker.open_inbox(0, count)).collect();
        let outboxes: Vec<_> = workers.iter().map(|worker| worker.open_outbox(0, &peers)).collect();
        let producers = outboxes.into_iter().zip(0..).map(|(outbox, worker_index)| async move {
            for batch_index in 0..self.batch_count {
                let start = (worker_index * self.batch_count + batch_index) * self.batch_rows;
                let pages = encode_rows(start..start + self.batch_rows, self.value_bytes, count);
                if self.is_broadcast { outbox.broadcast(pages.get_all()) } else { outbox.push(&pages) }
                    .unwrap();
                if self.is_throttled {
                    outbox.wait_until_ready().await.unwrap();
                }
            }
            outbox.finish().await.unwrap()
        });
        let produce = async {
            let row_counts = join_all(producers).await;
            for (index, inbox) in inboxes.iter().enumerate() {
                inbox.complete(row_counts.iter().map(|counts| counts[index]).sum());
            }
        };
        let consume = join_all(inboxes.iter().map(|inbox| receive_keys(inbox, self.value_bytes)));
        let ((), received) = run_with_timeout(async { tokio::join!(produce, consume) }).await;

        for (index, keys) in received.into_iter().enumerate() {
            let all_keys = 0..count as i64 * self.batch_count * self.batch_rows;
            let expected = all_keys.filter(|key| self.is_broadcast || *key as usize % count == index);
            assert!(keys.unwrap().into_iter().eq(expected), "worker {index} received the wrong rows");
        }
        drop(inboxes);
        for worker in &workers {
            worker.wait_until_released().await;
        }
        workers
    }
}

fn have_all_spilled(workers: &[Worker]) -> bool {
    workers.iter().all(|worker| worker.space.get_written_bytes() > 0)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shuffle_with_ample_memory_spills_nothing() {
    for worker in SHUFFLE.run(WorkerOptions::default()).await {
        assert_eq!(worker.space.get_written_bytes(), 0);
        let metrics = worker.transport.get_metrics();
        assert!(metrics.sent_payload_bytes / metrics.sent_frame_count > 64 << 10, "{metrics:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn workers_that_dial_at_once_keep_one_tls_connection_per_peer() {
    let shuffle = Shuffle { worker_count: 20, batch_count: 2, ..SHUFFLE };
    for worker in &shuffle.run(WorkerOptions { has_tls: true, ..Default::default() }).await {
        assert_eq!(worker.transport.get_metrics().connection_count, 19);
    }
}

#[tokio::test]
async fn local_rows_use_no_socket() {
    let workers = Shuffle { worker_count: 1, ..SHUFFLE }.run(WorkerOptions::default()).await;
    assert_eq!(workers[0].transport.get_metrics(), Default::default());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unthrottled_shuffle_finishes_on_minimum_memory() {
    let shuffle = Shuffle { is_throttled: false, ..SHUFFLE };
    assert!(have_all_spilled(&shuffle.run(shuffle.create_minimum_options()).await));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unthrottled_broadcast_finishes_on_minimum_memory() {
    let shuffle = Shuffle { batch_count: 10, is_broadcast: true, is_throttled: false, ..SHUFFLE };
    assert!(have_all_spilled(&shuffle.run(shuffle.create_minimum_options()).await));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn oversize_rows_are_reassembled_in_memory() {
    for value_bytes in [65_530, 70_000, 131_042, 3_000_000] {
        let shuffle = Shuffle { worker_count: 2, batch_count: 2, batch_rows: 2, value_bytes, ..SHUFFLE };
        for worker in shuffle.run(WorkerOptions::default()).await {
            assert_eq!(worker.space.get_written_bytes(), 0);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn row_of_16_mib_is_reassembled_on_disk_with_minimum_memory() {
    let shuffle = Shuffle {
        worker_count: 2,
        batch_count: 1,
        batch_rows: 1,
        value_bytes: 16 << 20,
        is_broadcast: true,
        ..SHUFFLE
    };
    assert!(have_all_spilled(&shuffle.run(shuffle.create_minimum_options()).await));
}

#[tokio::test]
async fn oversize_row_is_withheld_from_a_consumer_with_less_scratch() {
    let (workers, peers) = start_workers(2, &WorkerOptions::default());
    let (inbox, outbox) = (workers[1].open_inbox(0, 1), workers[0].open_outbox(0, &peers[1..]));
    outbox.push(&encode_rows(0..1, 100_000, 1)).unwrap();
    run_with_timeout(outbox.finish()).await.unwrap();
    let row_bytes = run_with_timeout(inbox.wait_for_frame()).await.unwrap().unwrap();
    assert!(row_bytes > 100_000);
    assert!(inbox.try_take(row_bytes - 1).unwrap().is_none());
    inbox.complete(1);
    assert_eq!(run_with_timeout(receive_keys(&inbox, 100_000)).await.unwrap(), [0]);
}

#[tokio::test]
async fn rows_arrive_while_the_producer_is_idle() {
    let (workers, peers) = start_workers(2, &WorkerOptions::default());
    let (inbox, outbox) = (workers[1].open_inbox(0, 1), workers[0].open_outbox(0, &peers[1..]));
    outbox.push(&encode_rows(0..1, 1, 1)).unwrap();
    assert_eq!(run_with_timeout(inbox.wait_for_frame()).await.unwrap(), Some(0));
}

#[tokio::test]
async fn row_count_mismatch_fails_the_inbox() {
    for expected_row_count in [9, 11] {
        let (workers, peers) = start_workers(2, &WorkerOptions::default());
        let (inbox, outbox) = (workers[1].open_inbox(0, 1), workers[0].open_outbox(0, &peers[1..]));
        outbox.push(&encode_rows(0..10, 1, 1)).unwrap();
        assert_eq!(run_with_timeout(outbox.finish()).await.unwrap(), [10]);
        inbox.complete(expected_row_count);
        let error = run_with_timeout(receive_keys(&inbox, 1)).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::DataCorrupted);
        assert!(error.message.contains(&format!("10 rows, expected {expected_row_count}")), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_producer_sends_early_rows_and_then_ever_fewer_frames() {
    let (workers, peers) = start_workers(2, &WorkerOptions::default());
    let (_inbox, outbox) = (workers[1].open_inbox(0, 1), workers[0].open_outbox(0, &peers[1..]));
    let start_time = std::time::Instant::now();
    for key in 0..100 {
        outbox.push(&encode_rows(key..key + 1, 8, 1)).unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    let count_frames = || workers[0].transport.get_metrics().sent_frame_count;
    wait_until(|| count_frames() > 0).await;
    // The first period is over 50 ms.
    assert!(count_frames() <= (start_time.elapsed().as_millis() / 50 + 1).ilog2().into());
}

#[tokio::test]
async fn grant_sends_a_partial_frame_in_the_opposite_direction() {
    // Frames are 341 KiB, and the first for worker 1 leaves worker 0 at two thirds of that.
    let (workers, peers) = start_workers(2, &WorkerOptions { pool_bytes: 2 << 20, ..Default::default() });
    let inboxes: Vec<_> = workers.iter().map(|worker| worker.open_inbox(0, 2)).collect();
    let open_outbox = |worker: &Worker| {
        worker.transport.open_outbox(create_exchange_id(0), &peers, &worker.memory, &worker.space).unwrap()
    };
    let outboxes: Vec<_> = workers.iter().map(open_outbox).collect();
    outboxes[0].send(1, encode_rows(0..1500, 100, 1).get_all()).unwrap();
    assert_eq!(workers[0].transport.get_metrics().connection_count, 0, "a partial frame was announced");

    outboxes[1].send(0, encode_rows(0..1, 100, 1).get_all()).unwrap();
    run_with_timeout(outboxes[1].finish()).await.unwrap();
    run_with_timeout(inboxes[1].wait_for_frame()).await.unwrap();
    inboxes[1].complete(1500);
    assert!(run_with_timeout(receive_keys(&inboxes[1], 100)).await.unwrap().into_iter().eq(0..1500));
}
