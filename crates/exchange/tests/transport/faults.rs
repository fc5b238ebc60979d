//! A faulty peer fails only the exchanges that wait for it, and is named.

use std::net::SocketAddr;
use std::time::Duration;

use futures::FutureExt;
use plimsoll_exchange::{Inbox, Outbox};
use plimsoll_link::{Link, LinkConfig};
use plimsoll_protocol::ErrorKind;
use plimsoll_protocol::execution::{Peer, WorkerId};
use plimsoll_protocol::failure::Resource;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

use crate::cluster::*;

const SHORT_TIMEOUT: Duration = Duration::from_secs(2);

/// Relays connections to a worker. Each direction can be cut, after which it silently discards.
struct Proxy {
    peer: Peer,
    cuts: [CancellationToken; 2],
}

impl Proxy {
    const TO_WORKER: usize = 0;
    const FROM_WORKER: usize = 1;

    async fn start(target: &Peer) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = Peer { worker_id: target.worker_id, exchange_address: listener.local_addr().unwrap() };
        let cuts = [CancellationToken::new(), CancellationToken::new()];
        tokio::spawn(Self::accept_connections(listener, target.exchange_address, cuts.clone()));
        Self { peer, cuts }
    }

    async fn accept_connections(listener: TcpListener, target: SocketAddr, cuts: [CancellationToken; 2]) {
        while let Ok((client, _)) = listener.accept().await {
            let (client_reader, client_writer) = client.into_split();
            let (worker_reader, worker_writer) = TcpStream::connect(target).await.unwrap().into_split();
            tokio::spawn(Self::relay(client_reader, worker_writer, cuts[Self::TO_WORKER].clone()));
            tokio::spawn(Self::relay(worker_reader, client_writer, cuts[Self::FROM_WORKER].clone()));
        }
    }

    async fn relay(mut reader: OwnedReadHalf, mut writer: OwnedWriteHalf, cut: CancellationToken) {
        if cut.run_until_cancelled(tokio::io::copy(&mut reader, &mut writer)).await.is_none() {
            let _ = tokio::io::copy(&mut reader, &mut tokio::io::sink()).await;
            std::future::pending().await
        }
    }
}

/// Pushes more than an inbox accepts while its consumer is stalled.
fn push_backlog(outbox: &Outbox) {
    (0..50).for_each(|index| outbox.push(&encode_rows(index * 100..(index + 1) * 100, 1000, 1)).unwrap());
}

/// Sends `row_count` rows through a new exchange, and checks that they arrive.
async fn transfer_rows(sender: &Worker, receiver: &Worker, peer: &Peer, stage: u32, row_count: i64) {
    let (inbox, outbox) =
        (receiver.open_inbox(stage, 1), sender.open_outbox(stage, std::slice::from_ref(peer)));
    outbox.push(&encode_rows(0..row_count, 1000, 1)).unwrap();
    let finish = async { inbox.complete(outbox.finish().await.unwrap()[0]) };
    let ((), keys) = run_with_timeout(async { tokio::join!(finish, receive_keys(&inbox, 1000)) }).await;
    assert!(keys.unwrap().into_iter().eq(0..row_count));
}

async fn assert_outbox_fails(outbox: &Outbox, worker_id: WorkerId, cause: &str) {
    let error = run_with_timeout(outbox.finish()).await.unwrap_err();
    assert_eq!(
        (error.kind, error.get_failure().unwrap().resource),
        (ErrorKind::ConnectionFailure, Resource::Peer(worker_id))
    );
    assert!(error.message.contains(cause), "{error}");
    assert!(outbox.is_congested() && outbox.push(&encode_rows(0..1, 1, 1)).is_err());
}

#[tokio::test]
async fn stopped_receiver_fails_the_outbox() {
    let (mut workers, peers) = start_workers(2, &WorkerOptions::default());
    let (inbox, outbox) = (workers[1].open_inbox(0, 1), workers[0].open_outbox(0, &peers[1..]));
    push_backlog(&outbox);
    run_with_timeout(inbox.wait_for_frame()).await.unwrap();
    workers.pop();
    assert_outbox_fails(&outbox, peers[1].worker_id, "worker 0000000000000001").await;
    drop(outbox);
    workers[0].wait_until_released().await;
}

#[tokio::test]
async fn stopped_sender_fails_the_inbox() {
    let (mut workers, peers) = start_workers(2, &WorkerOptions::default());
    let (inbox, outbox) = (workers[0].open_inbox(0, 1), workers[1].open_outbox(0, &peers[..1]));
    push_backlog(&outbox);
    wait_until(|| workers[1].transport.get_metrics().sent_frame_count > 0).await;
    workers.pop();
    let error = run_with_timeout(receive_keys(&inbox, 1000)).await.unwrap_err();
    assert_eq!(
        (error.kind, error.get_failure().unwrap().resource),
        (ErrorKind::ConnectionFailure, Resource::Peer(peers[1].worker_id))
    );
}

#[tokio::test]
async fn another_worker_at_the_peers_address_fails_the_outbox() {
    let (workers, peers) = start_workers(2, &WorkerOptions::default());
    let outbox = workers[0].open_outbox(0, &[Peer { worker_id: WorkerId(7), ..peers[1].clone() }]);
    outbox.push(&encode_rows(0..1, 1, 1)).unwrap();
    assert_outbox_fails(&outbox, WorkerId(7), "another process listens").await;
}

#[tokio::test]
async fn peer_that_never_answers_a_dial_fails_the_outbox() {
    let worker = Worker::start(0, &WorkerOptions { peer_timeout: SHORT_TIMEOUT, ..Default::default() });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let outbox = worker
        .open_outbox(0, &[Peer { worker_id: WorkerId(7), exchange_address: listener.local_addr().unwrap() }]);
    outbox.push(&encode_rows(0..1, 1, 1)).unwrap();
    assert_outbox_fails(&outbox, WorkerId(7), "within 2s").await;
}

#[tokio::test]
async fn one_way_cut_fails_the_outbox() {
    let check_direction = async |direction: usize| {
        let sender = Worker::start(0, &WorkerOptions { peer_timeout: SHORT_TIMEOUT, ..Default::default() });
        let receiver = Worker::start(1, &WorkerOptions::default());
        let proxy = Proxy::start(&receiver.peer).await;
        transfer_rows(&sender, &receiver, &proxy.peer, 0, 10).await;
        proxy.cuts[direction].cancel();
        let (_inbox, outbox) = (receiver.open_inbox(1, 1), sender.open_outbox(1, &[proxy.peer]));
        push_backlog(&outbox);
        assert_outbox_fails(&outbox, receiver.peer.worker_id, "does not respond").await;
    };
    tokio::join!(check_direction(Proxy::TO_WORKER), check_direction(Proxy::FROM_WORKER));
}

#[tokio::test]
async fn stalled_consumer_neither_times_out_nor_blocks_its_connection() {
    let (workers, peers) =
        start_workers(2, &WorkerOptions { peer_timeout: SHORT_TIMEOUT, ..Default::default() });
    let (inbox, outbox) = (workers[1].open_inbox(0, 1), workers[0].open_outbox(0, &peers[1..]));
    push_backlog(&outbox);
    transfer_rows(&workers[0], &workers[1], &peers[1], 1, 5000).await;
    tokio::time::sleep(2 * SHORT_TIMEOUT).await;
    assert!(outbox.is_congested());
    assert_backlog_arrives(&outbox, &inbox).await;
}

async fn assert_backlog_arrives(outbox: &Outbox, inbox: &Inbox) {
    let finish = async { inbox.complete(outbox.finish().await.unwrap()[0]) };
    let ((), keys) = run_with_timeout(async { tokio::join!(finish, receive_keys(inbox, 1000)) }).await;
    assert!(keys.unwrap().into_iter().eq(0..5000));
}

#[tokio::test]
async fn backlog_of_a_stalled_consumer_spreads_over_all_stripes() {
    let options =
        WorkerOptions { socket_bytes: 96 << 20, stripe_count: 3, has_tls: true, ..Default::default() };
    let (workers, peers) = start_workers(2, &options);
    transfer_rows(&workers[0], &workers[1], &peers[1], 1, 10).await;
    let (inbox, outbox) = (workers[1].open_inbox(0, 1), workers[0].open_outbox(0, &peers[1..]));
    (0..50).for_each(|index| outbox.push(&encode_rows(100 * index..100 * (index + 1), 1000, 1)).unwrap());
    assert_backlog_arrives(&outbox, &inbox).await;
    assert!(workers.iter().all(|worker| worker.transport.get_metrics().connection_count == 3));
}

#[tokio::test]
async fn silent_peer_absorbs_neither_budget() {
    let options = WorkerOptions { socket_bytes: 4 << 20, pool_bytes: 256 << 20, ..Default::default() };
    let (workers, peers) = start_workers(3, &options);
    let proxy = Proxy::start(&peers[1]).await;
    transfer_rows(&workers[0], &workers[1], &proxy.peer, 0, 10).await;
    // Worker 1 hears nothing from now on, but it still announces, and grants what was announced before.
    let mut exchanges = Vec::new();
    for stage in 1..=16 {
        exchanges.push((
            workers[1].open_inbox(stage, 1),
            workers[0].open_outbox(stage, std::slice::from_ref(&proxy.peer)),
        ));
        push_backlog(&exchanges.last().unwrap().1);
    }
    wait_until(|| workers[0].transport.get_metrics().sent_payload_bytes > 16 << 20).await;
    proxy.cuts[Proxy::TO_WORKER].cancel();
    for (inbox, _) in &exchanges {
        while inbox.try_take(0).unwrap().is_some() {}
    }
    for stage in 17..=32 {
        exchanges.push((workers[0].open_inbox(stage, 1), workers[1].open_outbox(stage, &peers[..1])));
        push_backlog(&exchanges.last().unwrap().1);
    }
    transfer_rows(&workers[0], &workers[2], &peers[2], 100, 5000).await;
    transfer_rows(&workers[2], &workers[0], &peers[0], 101, 5000).await;
    assert!(
        exchanges.iter().all(|(_, outbox)| !matches!(outbox.wait_until_ready().now_or_never(), Some(Err(_))))
    );
}

#[tokio::test]
async fn malformed_input_costs_only_its_connection() {
    let (workers, peers) = start_workers(2, &WorkerOptions::default());
    transfer_rows(&workers[1], &workers[0], &peers[0], 0, 10).await;
    let mut stream =
        Link::new(&LinkConfig::default()).unwrap().connect(peers[0].exchange_address).await.unwrap();
    stream.write_u128(7 << 64).await.unwrap();
    stream.write_u8(0).await.unwrap();
    assert_eq!(stream.read_u8().await.unwrap(), 0);
    assert_eq!(workers[0].transport.get_metrics().connection_count, 2);
    stream.write_all(&[9; 100]).await.unwrap();
    assert!(run_with_timeout(stream.read_u8()).await.is_err());
    wait_until(|| workers[0].transport.get_metrics().connection_count == 1).await;
    transfer_rows(&workers[1], &workers[0], &peers[0], 1, 10).await;
}
