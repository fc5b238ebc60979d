//! Lets the queries of all coordinators share passes and fills, by running them through one scheduler.
//!
//! The *leader* is the oldest coordinator that most workers are connected to. Another coordinator, the *origin*, plans
//! its client's query, and then sends the statement to the leader on a connection of its own. The leader plans it too,
//! and runs it only if both have the same plan on the same file versions. So no difference between their sessions,
//! catalogs or options can change the answer.
//!
//! ```text
//! origin                          leader
//!   Request  ───────────────────▶ plans the statement, and compares the digests
//!   Acknowledgement ◀───────────▶ Status, at each tick
//!            ◀─────────────────── Part..., Completed; or Failed; or Refused
//! publishes the result
//! ```
//!
//! The origin alone lists, claims, publishes and cleans up the query. The leader cancels it if the connection
//! closes, or is silent for a lease.
//! The origin runs it itself if the leader refuses it, is silent or loses its workers. Coordinators need not agree on
//! the leader, since a delegated query is never delegated again.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use plimsoll_link::Channel;
use plimsoll_protocol::cache::piece::Digest;
use plimsoll_protocol::control::{
    ClusterShape, CoordinatorAddress, GRACE_TICK_COUNT, Greeting, Introduction, LEASE_DURATION, TICK_INTERVAL,
};
use plimsoll_protocol::execution::{AttemptId, QueryId};
use plimsoll_protocol::result::{ResultPart, ResultSpec};
use plimsoll_protocol::{Error, ErrorKind, Result, bail, error};
use plimsoll_store::Store;
use plimsoll_table::CacheInput;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::cluster::{Shared, State};
use crate::execution::{QueryOutput, QueryTask};
use crate::registry::DelegatedStatus;
use crate::scheduler::MEDIUM_DURATION;
use crate::{Cluster, ExecutablePlan, SharingMode, Submission};

/// A query with a longer estimated duration is not delegated, since it would lose more with the leader than it can share.
const MAX_DURATION: Duration = Duration::from_secs(30);
/// How long an origin waits for each message of the leader.
const REPLY_TIMEOUT: Duration = TICK_INTERVAL.saturating_mul(2 * GRACE_TICK_COUNT);

#[derive(Serialize, Deserialize)]
struct Request {
    query_id: QueryId,
    statement: Bytes,
    plan_digest: Digest,
    result: ResultSpec,
    status: DelegatedStatus,
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Status(DelegatedStatus),
    Part(ResultPart),
    Completed { attempt_id: AttemptId, plan_text: Arc<str> },
    Failed(Error),
    Refused(Error),
}

/// Answers each [`Reply::Status`], and renews the origin's lease.
#[derive(Serialize, Deserialize)]
struct Acknowledgement;

/// Keeps queries from a leader that has not answered, for twice as long after each further failure.
#[derive(Clone, Copy)]
pub(crate) struct LeaderBackoff {
    leader: CoordinatorAddress,
    duration: Duration,
    end_time: Duration,
}

impl State {
    /// Returns the leader and the shape to plan for, unless this coordinator runs its own queries.
    fn find_leader(&self, own_id: u64, now: Duration) -> Option<(CoordinatorAddress, ClusterShape)> {
        let leader = *self.scheduler.get_coordinators().first().filter(|leader| leader.id < own_id)?;
        let is_usable =
            self.leader_backoff.is_none_or(|backoff| backoff.leader != leader || now >= backoff.end_time);
        is_usable.then_some((leader, self.scheduler.get_shape(Duration::ZERO).ok()??))
    }

    fn record_leader_failure(&mut self, leader: CoordinatorAddress, now: Duration) {
        let duration = match self.leader_backoff.filter(|backoff| backoff.leader == leader) {
            Some(backoff) if now < backoff.end_time => return,
            Some(backoff) => backoff.duration * 2,
            None => LEASE_DURATION,
        };
        self.leader_backoff = Some(LeaderBackoff { leader, duration, end_time: now + duration });
    }
}

/// A plan that was made before the scheduler asked for one, and the shape that it was made for.
pub(crate) type FirstPlan = (ClusterShape, Result<ExecutablePlan>);

/// Returns a `replan` whose first call takes `first_plan`, if that has the same shape.
pub(crate) fn reuse_first_plan<Planning: Future<Output = Result<ExecutablePlan>>>(
    first_plan: Option<FirstPlan>,
    replan: impl Fn(ClusterShape, u32) -> Planning,
) -> impl Fn(ClusterShape, u32) -> futures::future::Either<std::future::Ready<Result<ExecutablePlan>>, Planning>
{
    let first_plan = Mutex::new(first_plan);
    move |shape, snapshot_index| match first_plan
        .lock()
        .take()
        .filter(|(first_shape, _)| *first_shape == shape)
    {
        Some((_, plan)) => std::future::ready(plan).left_future(),
        None => replan(shape, snapshot_index).right_future(),
    }
}

/// Whether the query of the cold `plan` could share a pass or a fill.
fn is_delegable(plan: &ExecutablePlan, shape: ClusterShape, sharing: SharingMode) -> bool {
    let duration =
        Duration::from_millis(plan.plan.estimated_cpu_ms) / (shape.worker_count * shape.thread_count);
    let is_costly =
        duration >= MEDIUM_DURATION || plan.cacheable.as_ref().is_some_and(|plan| plan.saves_enough(shape));
    plan.mergeable.is_some()
        && match sharing {
            SharingMode::Off => false,
            SharingMode::On => is_costly && duration < MAX_DURATION,
            SharingMode::Forced(_) => true,
        }
}

/// Two plans have the same digest only if they compute the same rows from the same versions of the same files.
async fn compute_plan_digest(plan: &ExecutablePlan) -> Result<Digest> {
    let mut inputs = Vec::new();
    for (table, scan) in plan.tables.iter().zip(&plan.plan.scans) {
        inputs.push(CacheInput::open_scan(table.clone(), scan).await?);
    }
    let plan = plan.plan.clone();
    let hashing = tokio::task::spawn_blocking(move || {
        let identities = inputs.iter().zip(&plan.scans).map(|(input, scan)| {
            let column_ids =
                Vec::from_iter(scan.columns.iter().map(|column| input.compute_column_id(column)));
            (input.get_table_url(), column_ids, input.compute_file_digests())
        });
        Digest::from_value(&(&*plan, Vec::from_iter(identities)))
    });
    hashing.await.map_err(|source| error!(Internal, "cannot compute the digest of a plan: {source}"))
}

impl QueryTask<'_> {
    /// Returns the query's outcome on the leader. If this coordinator must run it, returns the plan that it has made.
    pub(crate) async fn delegate_query<Planning: Future<Output = Result<ExecutablePlan>>>(
        &mut self,
        replan: impl Fn(ClusterShape, u32) -> Planning,
        submission: &Submission,
        encode_statement: Option<impl FnOnce() -> Bytes>,
    ) -> Result<Result<QueryOutput>, Option<FirstPlan>> {
        let (shared, query_id, encode_statement) =
            (self.get_shared(), self.query_id, encode_statement.ok_or(None)?);
        let (leader, shape) =
            shared.update_state(|state, now| state.find_leader(shared.get_id(), now)).ok_or(None)?;
        let plan = replan(shape, 0).await.map_err(|error| Some((shape, Err(error))))?;
        if is_delegable(&plan, shape, submission.sharing)
            && let Ok(plan_digest) = compute_plan_digest(&plan).await
            && let Some(status) = shared.update_state(|state, now| state.build_status(query_id, now))
        {
            self.set_plan(plan.clone());
            let (statement, result) = (encode_statement(), submission.result.clone());
            let outcome =
                send_request(shared, leader, Request { query_id, statement, plan_digest, result, status })
                    .await;
            shared.update_state(|state, now| match outcome {
                Ok(_) => state.leader_backoff = None,
                Err(_) => state.record_leader_failure(leader, now),
            });
            let reason = match outcome {
                Ok(Ok(outcome)) => return Ok(outcome),
                Ok(Err(reason)) | Err(reason) => reason,
            };
            tracing::info!(%query_id, leader = %leader.address, %reason, "running a query without the leader");
            let reason = format!("coordinator {} did not finish the query: {reason}", leader.address);
            shared.update_state(|state, _| state.registry.end_delegation(query_id, reason));
        }
        Err(Some((shape, Ok(plan))))
    }
}

async fn receive_reply<M: serde::de::DeserializeOwned>(channel: &mut Channel) -> Result<M> {
    let reply = timeout(REPLY_TIMEOUT, channel.receive()).await;
    reply.unwrap_or_else(|_| Err(error!(ConnectionFailure, "no message within {REPLY_TIMEOUT:?}")))
}

/// The outer error is a fault of the leader, and the middle one its reason for a refusal.
async fn send_request(
    shared: &Shared,
    leader: CoordinatorAddress,
    request: Request,
) -> Result<Result<Result<QueryOutput>>> {
    let connecting = async {
        let mut channel = Channel::new(shared.link.connect(leader.address).await?);
        if channel.receive::<Greeting>().await?.coordinator_id != leader.id {
            bail!(ConnectionFailure, "another coordinator has this address");
        }
        channel.send(&Introduction::Coordinator).await?;
        channel.send(&request).await.map(|()| channel)
    };
    let connected = timeout(REPLY_TIMEOUT, connecting).await;
    let mut channel =
        connected.map_err(|_| error!(ConnectionFailure, "no connection within {REPLY_TIMEOUT:?}"))??;
    let mut parts = Vec::new();
    loop {
        match receive_reply(&mut channel).await? {
            Reply::Status(status) => {
                let has_lost_workers = shared.update_state(|state, _| {
                    state.registry.apply_status(request.query_id, status);
                    let coordinators = state.scheduler.get_coordinators();
                    !coordinators.is_empty() && coordinators.iter().all(|other| other.id != leader.id)
                });
                if has_lost_workers {
                    bail!(ConnectionFailure, "most workers are not connected to it");
                }
                channel.send(&Acknowledgement).await?;
            }
            Reply::Part(part) => parts.push(part),
            Reply::Completed { attempt_id, plan_text } => {
                return Ok(Ok(Ok(QueryOutput { attempt_id, parts, plan_text })));
            }
            Reply::Failed(error) => return Ok(Ok(Err(error))),
            Reply::Refused(reason) => return Ok(Err(reason)),
        }
    }
}

/// Another coordinator's query, which this one is asked to run.
pub struct Delegation {
    shared: Arc<Shared>,
    channel: Channel,
    request: Request,
}

pub(crate) type DelegationHandler = Box<dyn Fn(Delegation) + Send + Sync>;

impl Cluster {
    /// `handle_delegation` must not block. Until it is set, origins run their queries themselves.
    pub fn set_delegation_handler(&self, handle_delegation: impl Fn(Delegation) + Send + Sync + 'static) {
        _ = self.shared.delegation_handler.set(Box::new(handle_delegation));
    }
}

pub(crate) async fn serve_origin(shared: Arc<Shared>, mut channel: Channel) -> Option<()> {
    let request: Request = receive_reply(&mut channel).await.ok()?;
    let handle_delegation = shared.delegation_handler.get()?;
    shared.update_state(|state, now| {
        state.registry.add_delegated(request.query_id, request.status.clone(), now)
    });
    handle_delegation(Delegation { shared: shared.clone(), channel, request });
    Some(())
}

impl Delegation {
    pub fn get_statement(&self) -> &Bytes {
        &self.request.statement
    }

    pub fn get_result_spec(&self) -> &ResultSpec {
        &self.request.result
    }

    /// Makes the origin run the query.
    pub async fn refuse_query(mut self, reason: Error) {
        _ = self.send_reply(Reply::Refused(reason)).await;
    }

    /// Runs the query until it ends or its origin disconnects. The arguments are those of [`Cluster::run_query`].
    pub async fn run_query<Planning: Future<Output = Result<ExecutablePlan>> + Send>(
        mut self,
        replan: impl Fn(ClusterShape, u32) -> Planning,
        submission: Submission,
    ) {
        let (shared, query_id, expected_digest) =
            (self.shared.clone(), self.request.query_id, self.request.plan_digest);
        let planning = async {
            let shape = shared.update_state(|state, _| state.scheduler.get_shape(Duration::ZERO))?;
            let shape = shape.ok_or_else(|| error!(Cancelled, "it has no usable worker"))?;
            let plan = replan(shape, 0).await?;
            if compute_plan_digest(&plan).await? != expected_digest {
                bail!(Cancelled, "it has another plan or other files");
            }
            Ok((shape, Ok(plan)))
        };
        let first_plan = match timeout(REPLY_TIMEOUT, planning).await {
            Ok(Ok(first_plan)) => first_plan,
            Ok(Err(reason)) => return self.refuse_query(reason).await,
            Err(_) => return,
        };
        // Only the origin's session can say what a new snapshot has.
        let replan = reuse_first_plan(Some(first_plan), |shape, snapshot_index| match snapshot_index {
            0 => replan(shape, 0).left_future(),
            _ => std::future::ready(Err(error!(Cancelled, "a file has changed"))).right_future(),
        });
        let mut task = QueryTask::new(&shared, query_id, None);
        let running = task.execute_query(replan, submission, Some(Store::DELEGATED_ATTEMPT_OFFSET));
        _ = self.report_progress(running).await;
    }

    async fn send_reply(&mut self, reply: Reply) -> Result<()> {
        let sending = timeout(LEASE_DURATION, self.channel.send(&reply)).await;
        sending.unwrap_or_else(|_| Err(error!(ConnectionFailure, "the origin does not read")))
    }

    /// Returns the query's attempt count.
    async fn send_status(&mut self) -> Result<u32> {
        let status = self.shared.update_state(|state, now| state.build_status(self.request.query_id, now));
        let status = status.expect("a delegation has an entry until it is dropped");
        let attempt_count = status.statistics.attempt_count;
        self.send_reply(Reply::Status(status)).await?;
        let answer = timeout(LEASE_DURATION, self.channel.receive()).await;
        let Acknowledgement =
            answer.map_err(|_| error!(ConnectionFailure, "the origin's lease expired"))??;
        Ok(attempt_count)
    }

    async fn report_progress(&mut self, running: impl Future<Output = Result<QueryOutput>>) -> Result<()> {
        let ended = tokio::sync::Notify::new();
        let reporting = async {
            loop {
                self.send_status().await?;
                if timeout(TICK_INTERVAL, ended.notified()).await.is_ok() {
                    return Ok(());
                }
            }
        };
        let running = running.inspect(|_| ended.notify_one()).map(Result::<_>::Ok);
        let (outcome, ()) = futures::future::try_join(running, reporting).await?;
        let attempt_count = self.send_status().await?;
        let reply = match outcome {
            Ok(QueryOutput { attempt_id, parts, plan_text }) => {
                for part in parts {
                    self.send_reply(Reply::Part(part)).await?;
                }
                Reply::Completed { attempt_id, plan_text }
            }
            // This coordinator's own storage, memory or workers may be the cause.
            Err(error)
                if attempt_count == 0
                    || matches!(
                        error.kind,
                        ErrorKind::Cancelled | ErrorKind::Io | ErrorKind::InsufficientResources
                    ) =>
            {
                Reply::Refused(error)
            }
            Err(error) => Reply::Failed(error),
        };
        self.send_reply(reply).await
    }
}

impl Drop for Delegation {
    fn drop(&mut self) {
        self.shared.update_state(|state, _| state.registry.remove_delegated(self.request.query_id));
    }
}
