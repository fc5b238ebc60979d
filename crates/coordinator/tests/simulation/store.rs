//! An object store whose requests are delayed, and during an outage fail, but may take effect much later.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use plimsoll_link::{decode_message, encode_message};
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Result, bail};
use plimsoll_store::commit_content;
use rand::Rng;
use rand::rngs::StdRng;

use crate::plans::Rows;

/// What a query's key holds: a manifest, or `None` for a tombstone.
pub type Outcome = Option<Rows>;

struct State {
    now: Duration,
    is_down: bool,
    ignores_conditions: bool,
    random: StdRng,
    objects: BTreeMap<QueryId, Bytes>,
    /// Each request that has failed, and the time at which it takes effect.
    late_creates: Vec<(Duration, QueryId, Bytes)>,
}

impl State {
    fn create_object(&mut self, key: QueryId, content: Bytes) -> bool {
        let is_created = self.ignores_conditions || !self.objects.contains_key(&key);
        if is_created {
            self.objects.insert(key, content);
        }
        is_created
    }
}

#[derive(Clone)]
pub struct Store(Rc<RefCell<State>>);

impl Store {
    pub fn new(random: StdRng, ignores_conditions: bool) -> Self {
        let (now, objects, late_creates) = Default::default();
        Self(Rc::new(State { now, is_down: false, ignores_conditions, random, objects, late_creates }.into()))
    }

    pub fn advance(&self, now: Duration, is_down: bool) {
        let state = &mut *self.0.borrow_mut();
        (state.now, state.is_down) = (now, is_down);
        let due: Vec<_> = state.late_creates.extract_if(.., |(time, ..)| *time <= now).collect();
        for (_, key, content) in due {
            state.create_object(key, content);
        }
    }

    pub fn read_outcome(&self, key: QueryId) -> Option<Outcome> {
        self.0.borrow().objects.get(&key).map(|content| decode_message(content).unwrap())
    }

    /// Proposes `outcome` with the real commit protocol. The caller polls the future at each step.
    pub async fn commit_outcome(self, key: QueryId, outcome: Outcome) -> Result<Outcome> {
        let content = encode_message(&outcome);
        let create = || self.send_create(key, content.clone());
        let stored =
            commit_content(&content, create, || self.send_read(key), |duration| self.sleep(duration));
        decode_message(&stored.await?)
    }

    async fn send_create(&self, key: QueryId, content: Bytes) -> Result<bool> {
        if let Err(error) = self.transmit().await {
            let state = &mut *self.0.borrow_mut();
            if state.random.random_bool(0.05) {
                let delay = Duration::from_millis(state.random.random_range(0..20_000));
                state.late_creates.push((state.now + delay, key, content));
            }
            return Err(error);
        }
        let is_created = self.0.borrow_mut().create_object(key, content);
        self.transmit().await.map(|()| is_created)
    }

    async fn send_read(&self, key: QueryId) -> Result<Option<Bytes>> {
        self.transmit().await?;
        let content = self.0.borrow().objects.get(&key).cloned();
        self.transmit().await.map(|()| content)
    }

    async fn transmit(&self) -> Result<()> {
        let delay = Duration::from_millis(self.0.borrow_mut().random.random_range(0..100));
        self.sleep(delay).await;
        if self.0.borrow().is_down {
            bail!(Io, "the store is down");
        }
        Ok(())
    }

    async fn sleep(&self, duration: Duration) {
        let deadline = self.0.borrow().now + duration;
        poll_fn(|_| if self.0.borrow().now < deadline { Poll::Pending } else { Poll::Ready(()) }).await;
    }
}
