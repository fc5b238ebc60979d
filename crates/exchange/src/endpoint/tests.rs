//! Drives one endpoint with scripted and with random messages.

use std::sync::Arc;

use plimsoll_memory::MemoryPool;
use plimsoll_protocol::ErrorKind;
use plimsoll_protocol::execution::{ExecutionId, Peer, Priority, QueryClass, WorkerId};
use plimsoll_protocol::plan::StageId;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::reservation::ExchangeReservation;
use crate::segment::{Fragment, Segment, SegmentSlice};
use crate::wire::{ChannelId, Decoder, Encoder, FrameHeader};

const OWN_ID: WorkerId = WorkerId(5);
const SEGMENT_BYTES: usize = 64 << 10;

struct Fixture {
    endpoint: Endpoint,
    handle: ConnectionHandle,
    reservation: Arc<ExchangeReservation>,
}

fn create_channel_id(producer: u32) -> ChannelId {
    let execution_id = ExecutionId(u64::MAX);
    ChannelId { exchange_id: ExchangeId { execution_id, producer: StageId(producer) }, destination: 0 }
}

fn create_frame(channel_id: ChannelId, byte_count: u32) -> FrameHeader {
    FrameHeader { channel_id, byte_count, fragment: None, backlog_bytes: 0, requests_acknowledgement: false }
}

impl Fixture {
    fn new() -> Self {
        Self::with_limits(TransportLimits { max_connection_count: 2, ..TransportLimits::default() })
    }

    fn create_large(stripe_count: u8) -> Self {
        let (socket_bytes, window_bytes) = (512 << 20, 16 * MAX_FRAME_BYTES);
        Self::with_limits(TransportLimits {
            socket_bytes,
            window_bytes,
            stripe_count,
            ..TransportLimits::default()
        })
    }

    fn with_limits(limits: TransportLimits) -> Self {
        let mut endpoint = Endpoint::new(OWN_ID, limits);
        let memory =
            MemoryPool::new(1 << 30).create_account(Priority { class: QueryClass::Long, deadline: 0 });
        let handle = endpoint.accept_connection(WorkerId(1).into()).unwrap();
        Self {
            endpoint,
            handle,
            reservation: ExchangeReservation::reserve_minimum(&memory, 0, 0, true).unwrap(),
        }
    }

    /// Opens an exchange towards `worker_id`, and queues `segment_count` segments.
    fn open_outbox(&mut self, producer: u32, worker_id: WorkerId, class: QueryClass, segment_count: usize) {
        let peer = Peer { worker_id, exchange_address: ([127, 0, 0, 1], 0).into() };
        let status = Arc::new(Status { failure: OnceLock::new(), changed: Arc::default() });
        self.endpoint.add_outbox(create_channel_id(producer).exchange_id, &[peer], class, status).unwrap();
        self.enqueue_segments(producer, segment_count);
    }

    fn open_inbox(&mut self, producer: u32) {
        let status = Arc::new(Status { failure: OnceLock::new(), changed: Arc::default() });
        let exchange_id = create_channel_id(producer).exchange_id;
        self.endpoint.add_inbox(exchange_id, QueryClass::Long, status, self.reservation.clone()).unwrap();
    }

    fn enqueue_segments(&mut self, producer: u32, segment_count: usize) {
        let slice = SegmentSlice { bytes: &[0; SEGMENT_BYTES], row_count: 1, fragment: None };
        let create_segment =
            |_| Arc::new(Segment::try_create(&self.reservation, slice, SEGMENT_BYTES, 1).unwrap());
        self.endpoint.enqueue_segments(create_channel_id(producer), (0..segment_count).map(create_segment));
    }

    fn receive_message(&mut self, message: Message) -> Result<()> {
        let lease = self.endpoint.handle_message(&self.handle, message)?;
        let (Message::Frame(header), Some(lease)) = (message, lease) else { return Ok(()) };
        let segment =
            Segment { bytes: vec![0; header.byte_count as usize], row_count: 1, fragment: None, lease };
        self.endpoint.finish_frame(&self.handle, &header, segment)
    }

    fn grant_credit(&mut self, producer: u32) {
        self.receive_message(Message::Grant {
            channel_id: create_channel_id(producer),
            byte_count: u32::MAX,
        })
        .unwrap();
    }

    fn drain_output(&mut self) -> Vec<Message> {
        let batches = std::iter::repeat_with(|| self.endpoint.take_output(&self.handle).unwrap());
        batches.take_while(|batch| !batch.is_empty()).flatten().map(|outgoing| outgoing.message).collect()
    }
}

#[test]
fn short_query_overtakes_long_ones_that_exhaust_the_budget() {
    let mut fixture = Fixture::new();
    (0..10).for_each(|producer| fixture.open_outbox(producer, WorkerId(1), QueryClass::Long, 4));
    fixture.open_outbox(10, WorkerId(1), QueryClass::Short, 1);
    fixture.drain_output();
    (0..=10).for_each(|producer| fixture.grant_credit(producer));
    let producers = fixture.drain_output().into_iter().map(|message| match message {
        Message::Frame(header) => header.channel_id.exchange_id.producer.0,
        other => panic!("unexpected {other:?}"),
    });
    assert_eq!(producers.collect::<Vec<_>>(), [10, 0, 1, 2]);
}

#[test]
fn delivered_frames_request_no_acknowledgement_and_are_released_once() {
    for is_delivered in [false, true] {
        let mut fixture = Fixture::new();
        fixture.open_outbox(0, WorkerId(1), QueryClass::Long, 0);
        let mut send_frame = || {
            fixture.enqueue_segments(0, 1);
            fixture.grant_credit(0);
            let Some(Message::Frame(header)) = fixture.drain_output().pop() else {
                panic!("expected a frame")
            };
            if is_delivered {
                fixture.endpoint.confirm_delivery(&fixture.handle).unwrap();
            }
            header.requests_acknowledgement
        };
        assert_eq!((0..10).filter(|_| send_frame()).count(), if is_delivered { 0 } else { 3 });
        let cost_bytes = 10 * compute_frame_cost(SEGMENT_BYTES as u32);
        fixture.receive_message(Message::Acknowledge { cost_bytes }).unwrap();
        assert_eq!(fixture.endpoint.send_budget.used_bytes, 0);
        assert!(fixture.receive_message(Message::Acknowledge { cost_bytes: 1 }).is_err());
    }
}

#[test]
fn frames_of_one_channel_find_their_grants_in_any_order() {
    let channel_id = create_channel_id(0);
    for frame_sizes in [[900, 100, 0], [0, 100, 900], [100, 900, 500], [500, 0, 900]] {
        let mut fixture = Fixture::new();
        fixture.open_inbox(0);
        for backlog_bytes in [900, 100, 500] {
            fixture.receive_message(Message::Announce { channel_id, backlog_bytes }).unwrap();
        }
        for byte_count in frame_sizes {
            fixture.receive_message(Message::Frame(create_frame(channel_id, byte_count))).unwrap();
        }
        assert!(fixture.receive_message(Message::Frame(create_frame(channel_id, 0))).is_err());
    }
}

#[test]
fn full_frames_are_announced_ahead_as_far_as_the_send_budget_goes() {
    let segments_per_frame = MAX_FRAME_BYTES / SEGMENT_BYTES;
    let announcement =
        Message::Announce { channel_id: create_channel_id(0), backlog_bytes: MAX_FRAME_BYTES as u32 };
    for (mut fixture, expected_count) in [(Fixture::new(), 2), (Fixture::create_large(1), 10)] {
        fixture.open_outbox(0, WorkerId(1), QueryClass::Long, 10 * segments_per_frame + 1);
        assert_eq!(fixture.drain_output(), vec![announcement; expected_count]);
    }
}

#[test]
fn one_channel_gets_grants_until_the_window_is_full() {
    let (mut fixture, channel_id, byte_count) =
        (Fixture::create_large(1), create_channel_id(0), MAX_FRAME_BYTES as u32);
    fixture.open_inbox(0);
    for _ in 0..20 {
        fixture.receive_message(Message::Announce { channel_id, backlog_bytes: byte_count }).unwrap();
    }
    assert_eq!(fixture.drain_output(), [Message::Grant { channel_id, byte_count }; 16]);
}

#[test]
fn late_frame_counts_as_use_of_the_link_only_if_its_payload_is_slow() {
    for (header_ms, expected_ms) in [(10, 100), (99, 4)] {
        let (mut fixture, header) =
            (Fixture::new(), create_frame(create_channel_id(0), SEGMENT_BYTES as u32));
        fixture.open_inbox(0);
        let announcement =
            Message::Announce { channel_id: header.channel_id, backlog_bytes: header.byte_count };
        fixture.receive_message(announcement).unwrap();
        let Fixture { mut endpoint, handle, .. } = fixture;
        endpoint.now = Duration::from_millis(header_ms);
        let lease = endpoint.handle_message(&handle, Message::Frame(header)).unwrap().unwrap();
        endpoint.now = Duration::from_millis(100);
        let segment = Segment { bytes: vec![0; SEGMENT_BYTES], row_count: 1, fragment: None, lease };
        endpoint.finish_frame(&handle, &header, segment).unwrap();
        assert_eq!(endpoint.get_metrics().transfer_duration, Duration::from_millis(expected_ms));
    }
}

#[test]
fn backlog_opens_as_many_stripes_as_both_workers_allow() {
    for (stripe_count, segment_count, expected_stripes) in
        [(1, 100, 1..1), (2, 100, 1..2), (8, 100, 1..4), (8, 4, 1..1)]
    {
        let mut fixture = Fixture::create_large(4);
        assert_eq!(fixture.drain_output(), [Message::AcceptStripes { stripe_count: 4 }]);
        fixture.receive_message(Message::AcceptStripes { stripe_count }).unwrap();
        fixture.open_outbox(0, WorkerId(1), QueryClass::Long, 0);
        (0..segment_count).for_each(|_| fixture.enqueue_segments(0, 1));
        let dials = fixture.endpoint.take_effects().dials;
        assert!(dials.iter().map(|(_, handle)| handle.id.stripe).eq(expected_stripes));
    }
}

#[test]
fn announcement_on_a_stale_connection_is_repeated_once() {
    let reset = error!(ConnectionFailure, "connection reset");
    for (idle_tick_count, silent_tick_count, is_repeated) in
        [(0, 0, false), (TIMEOUT_TICK_COUNT, 0, true), (TIMEOUT_TICK_COUNT, TIMEOUT_TICK_COUNT, false)]
    {
        let mut fixture = Fixture::new();
        (0..idle_tick_count).for_each(|_| fixture.endpoint.handle_tick());
        fixture.open_outbox(0, WorkerId(1), QueryClass::Long, 1);
        (0..silent_tick_count).for_each(|_| fixture.endpoint.handle_tick());
        fixture.endpoint.close_connection(&fixture.handle, &reset);
        let dial = fixture.endpoint.take_effects().dials.pop();
        assert_eq!(dial.is_some(), is_repeated);
        if let Some((_, handle)) = dial {
            fixture.handle = handle;
            assert!(matches!(fixture.drain_output()[..], [Message::Announce { .. }]));
            fixture.endpoint.close_connection(&fixture.handle, &reset);
            assert!(fixture.endpoint.take_effects().dials.is_empty());
        }
        let outbox = &fixture.endpoint.outboxes[&create_channel_id(0).exchange_id];
        assert!(outbox.channels[0].is_closed);
    }
}

#[test]
fn unused_connection_is_closed() {
    let mut fixture = Fixture::new();
    (1..IDLE_TICK_COUNT).for_each(|_| fixture.endpoint.handle_tick());
    assert!(!fixture.handle.closed.is_cancelled());
    fixture.endpoint.handle_tick();
    assert!(fixture.handle.closed.is_cancelled());
}

#[test]
fn connection_past_the_limit_replaces_an_unused_one_or_is_refused() {
    let mut fixture = Fixture::new();
    let unused_handle = fixture.endpoint.accept_connection(WorkerId(2).into()).unwrap();
    (0..TIMEOUT_TICK_COUNT).for_each(|_| fixture.endpoint.handle_tick());
    for (producer, worker_id) in [(0, 1), (1, 3), (2, 4)] {
        fixture.open_outbox(producer, WorkerId(worker_id), QueryClass::Long, 1);
    }
    assert!(unused_handle.closed.is_cancelled() && !fixture.handle.closed.is_cancelled());
    let results = fixture
        .endpoint
        .outboxes
        .values()
        .map(|outbox| outbox.status.check_failure().map_err(|error| error.kind));
    assert_eq!(Vec::from_iter(results), [Ok(()), Ok(()), Err(ErrorKind::OutOfMemory)]);
    assert_eq!(
        fixture.endpoint.accept_connection(WorkerId(6).into()).err(),
        Some(HandshakeResponse::TooManyPeers)
    );
    fixture.endpoint.check_invariants();
}

#[test]
fn socket_of_the_smaller_id_wins_when_both_workers_dial() {
    for (peer_id, is_dialing, is_accepted) in
        [(WorkerId(4), true, true), (WorkerId(6), true, false), (WorkerId(6), false, true)]
    {
        let mut fixture = Fixture::new();
        fixture.open_outbox(0, peer_id, QueryClass::Long, 1);
        let (_, dial_handle) = fixture.endpoint.take_effects().dials.pop().unwrap();
        if is_dialing {
            fixture.endpoint.begin_dial(&dial_handle).unwrap();
        }
        let accepted_handle = fixture.endpoint.accept_connection(peer_id.into());
        assert_eq!((accepted_handle.is_ok(), dial_handle.closed.is_cancelled()), (is_accepted, is_accepted));
        fixture.handle = accepted_handle.unwrap_or(dial_handle);
        assert!(matches!(fixture.drain_output()[..], [Message::Announce { .. }]));
    }
}

#[test]
fn message_out_of_turn_is_a_protocol_violation() {
    let (granted_id, other_id) = (create_channel_id(0), create_channel_id(1));
    for message in [
        Message::Frame(create_frame(granted_id, 101)),
        Message::Frame(create_frame(other_id, 1)),
        Message::Grant { channel_id: granted_id, byte_count: 1 },
        Message::Close { channel_id: granted_id },
        Message::Acknowledge { cost_bytes: 1 },
    ] {
        let mut fixture = Fixture::new();
        fixture.open_inbox(0);
        fixture.receive_message(Message::Announce { channel_id: granted_id, backlog_bytes: 100 }).unwrap();
        assert_eq!(fixture.drain_output(), [Message::Grant { channel_id: granted_id, byte_count: 100 }]);
        assert_eq!(
            fixture.receive_message(message).unwrap_err().kind,
            ErrorKind::ProtocolViolation,
            "{message:?}"
        );
    }
}

#[test]
fn peer_that_floods_announcements_is_disconnected() {
    let mut fixture = Fixture::new();
    let message = Message::Announce { channel_id: create_channel_id(0), backlog_bytes: 1 };
    assert!((0..2 * MAX_QUEUE_LENGTH).any(|_| fixture.receive_message(message).is_err()));
}

fn generate_message(random: &mut StdRng) -> Message {
    let channel_id = ChannelId {
        destination: random.random_range(0..9) / 8,
        ..create_channel_id(random.random_range(0..3))
    };
    let mut draw_size = || random.random::<u32>().unbounded_shr(random.random_range(0..40));
    let (byte_count, backlog_bytes, size) = (draw_size(), draw_size(), draw_size() as usize);
    let fragment =
        Fragment { page_id: u64::MAX, index: size, encoded_bytes: size, decoded_bytes: size, row_count: 1 };
    match random.random_range(0..10) {
        0..3 => Message::Announce { channel_id, backlog_bytes },
        3 => Message::Grant { channel_id, byte_count },
        4 => Message::Close { channel_id },
        5 => Message::Ping,
        6 => Message::Acknowledge { cost_bytes: size },
        _ => Message::Frame(FrameHeader {
            backlog_bytes,
            fragment: random.random::<bool>().then_some(fragment),
            ..create_frame(channel_id, byte_count)
        }),
    }
}

#[test]
fn random_messages_leak_nothing() {
    for seed in 0..5000 {
        let (mut random, mut fixture) = (StdRng::seed_from_u64(seed), Fixture::new());
        for producer in 0..2 {
            fixture.open_outbox(producer, WorkerId(1), QueryClass::Long, 1);
            fixture.open_inbox(producer);
        }
        while fixture.receive_message(generate_message(&mut random)).is_ok() {}
        let Fixture { mut endpoint, handle, reservation } = fixture;
        endpoint.close_connection(&handle, &error!(ProtocolViolation, "seed {seed}"));
        for exchange_id in [0, 1].map(|producer| create_channel_id(producer).exchange_id) {
            endpoint.remove_outbox(exchange_id);
            endpoint.remove_inbox(exchange_id);
        }
        endpoint.check_invariants();
        assert_eq!(reservation.get_leased_bytes(), 0, "seed {seed}");
    }
}

#[test]
fn decoder_returns_only_a_prefix_of_the_messages_whatever_the_damage() {
    for seed in 0..20_000 {
        let (mut random, mut encoder) = (StdRng::seed_from_u64(seed), Encoder::default());
        let messages: Vec<_> = (0..4).map(|_| generate_message(&mut random)).collect();
        let mut envelopes = vec![Vec::new(); messages.len()];
        messages
            .iter()
            .zip(&mut envelopes)
            .for_each(|(&message, bytes)| encoder.encode_message(&message.into(), bytes));
        let index = random.random_range(0..3);
        let offset = random.random_range(0..envelopes[index].len());
        let intact_count = match seed % 6 {
            0 => messages.len(),
            damage => {
                match damage {
                    1 => envelopes[index][offset] ^= random.random_range(1..=u8::MAX),
                    2 => random.fill(&mut envelopes[index][..]),
                    3 => envelopes[index].drain(offset.min(4)..).for_each(drop),
                    4 => envelopes.swap(index, index + 1),
                    _ => envelopes.insert(index, envelopes[index].clone()),
                }
                index + usize::from(damage == 5)
            }
        };
        let (bytes, mut decoder) = (envelopes.concat(), Decoder::default());
        let mut input = &bytes[..];
        let decoded: Vec<_> =
            std::iter::from_fn(|| decoder.decode_message(&mut input).ok().flatten()).collect();
        assert_eq!(decoded, messages[..intact_count], "seed {seed}");
    }
}

#[test]
fn a_queued_dial_ends_with_its_last_outbox() {
    let mut fixture = Fixture::new();
    (0..2).for_each(|producer| fixture.open_outbox(producer, WorkerId(2), QueryClass::Long, 1));
    let (_, handle) = fixture.endpoint.take_effects().dials.pop().unwrap();
    let closures = [0, 1].map(|producer| {
        fixture.endpoint.remove_outbox(create_channel_id(producer).exchange_id);
        fixture.endpoint.handle_tick();
        handle.closed.is_cancelled()
    });
    assert_eq!(closures, [false, true]);
}

#[test]
fn the_frames_of_a_minority_of_senders_do_not_saturate_the_link() {
    // The first frame of each sender always counts.
    for (channel_count, expected_seconds) in [(3, 6), (12, 2)] {
        let mut fixture = Fixture::create_large(1);
        fixture.open_inbox(0);
        let (channel_id, byte_count) = (create_channel_id(0), SEGMENT_BYTES as u32);
        fixture.endpoint.set_channel_count(channel_id.exchange_id, channel_count);
        let handles =
            [fixture.handle.clone(), fixture.endpoint.accept_connection(WorkerId(2).into()).unwrap()];
        let (endpoint, header) = (&mut fixture.endpoint, create_frame(channel_id, byte_count));
        for handle in handles.iter().cycle().take(6) {
            endpoint
                .handle_message(handle, Message::Announce { channel_id, backlog_bytes: byte_count })
                .unwrap();
            let lease = endpoint.handle_message(handle, Message::Frame(header)).unwrap().unwrap();
            endpoint.now += Duration::from_secs(1);
            let segment = Segment { bytes: vec![0; SEGMENT_BYTES], row_count: 1, fragment: None, lease };
            endpoint.finish_frame(handle, &header, segment).unwrap();
        }
        let metrics = endpoint.get_metrics();
        assert_eq!(metrics.transfer_duration, Duration::from_secs(6));
        assert_eq!(metrics.contended_duration, Duration::from_secs(expected_seconds));
    }
}

#[test]
fn the_frames_of_a_single_sender_do_not_time_the_link() {
    for (sender_count, expected_count) in [(1, 1), (2, 6)] {
        let mut fixture = Fixture::create_large(1);
        fixture.open_inbox(0);
        let handles =
            [fixture.handle.clone(), fixture.endpoint.accept_connection(WorkerId(2).into()).unwrap()];
        for index in 0..6 {
            fixture.handle = handles[index % sender_count].clone();
            let (channel_id, byte_count) = (create_channel_id(0), SEGMENT_BYTES as u32);
            fixture.receive_message(Message::Announce { channel_id, backlog_bytes: byte_count }).unwrap();
            fixture.endpoint.now += Duration::from_secs(1);
            fixture.receive_message(Message::Frame(create_frame(channel_id, byte_count))).unwrap();
        }
        assert_eq!(fixture.endpoint.get_metrics().timed_bytes, expected_count * SEGMENT_BYTES as u64);
    }
}
