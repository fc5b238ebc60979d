use plimsoll_protocol::error;
use plimsoll_protocol::failure::LocationId;
use plimsoll_protocol::sharing::MAX_MEMBER_COUNT;

use super::*;

/// Parses one interruption: a symptom, an optional digit for its worker, and any modifiers after slashes.
fn parse_interruption(text: &str, now: Duration) -> Interruption {
    let has_modifier = |modifier| text.split('/').any(|part| part == modifier);
    let name = text.split(|character: char| !character.is_alphabetic()).next().unwrap();
    let worker_id = WorkerId(text.chars().find_map(|character| character.to_digit(10)).unwrap_or(0).into());
    let build_storage = |resource, cause| Symptom::Storage {
        resource,
        cause,
        reporter_id: Some(worker_id),
        is_avoidable: !has_modifier("unavoidable"),
    };
    let location = Resource::Location(LocationId(0));
    let capacity = has_modifier("larger").then(|| Capacity::infer_from_refusal(1));
    let symptom = match name {
        "error" => Symptom::QueryError,
        "spill" => build_storage(Resource::SpillDisk, Cause::Full),
        "stall" => build_storage(Resource::SpillDisk, Cause::Unresponsive),
        "store" => build_storage(Resource::Store, Cause::Failed),
        "hang" => build_storage(Resource::Store, Cause::Unresponsive),
        "denied" => build_storage(location, Cause::Denied),
        "changed" => build_storage(location, Cause::Changed),
        "corrupted" => build_storage(location, Cause::Corrupted),
        "memory" => Symptom::Shortage(ScratchDemand::default(), capacity),
        "scratch" => Symptom::Shortage(
            ScratchDemand {
                task_bytes: 1,
                is_contended: has_modifier("contended"),
                is_contended_by_itself: has_modifier("itself"),
                ..Default::default()
            },
            capacity,
        ),
        "refusal" => Symptom::Refusal(capacity),
        "abort" => Symptom::Abort,
        "foreign" => Symptom::ForeignAbort,
        "unreachable" => Symptom::Unreachable,
        "drain" => Symptom::Drain,
        "slow" => Symptom::Slowness,
        "preemption" => Symptom::Preemption,
        "cache" => Symptom::Cache(Cause::QuotaExceeded),
        _ => panic!("unknown symptom {name}"),
    };
    let error = match symptom {
        Symptom::Storage { resource, cause, .. } => error!(Io, "{name}").with_failure(resource, cause),
        _ => error!(Internal, "{name}"),
    };
    let attempt = Attempt {
        is_shared: has_modifier("shared"),
        member_count: if has_modifier("shared") { 12 } else { 1 },
        is_narrowed: has_modifier("narrowed"),
        ..Attempt::default()
    };
    let age = if has_modifier("ongoing") { now } else { Duration::ZERO };
    let last_recovery_time = if has_modifier("recovered") { now } else { Duration::ZERO };
    Interruption { age, attempt, last_recovery_time, ..Interruption::new(symptom, error, now) }
}

/// Parses interruptions that are a second apart. `N*` repeats one.
fn parse_history(text: &str) -> History {
    let mut history = History::default();
    let entries = text.split(' ').flat_map(|word| {
        let (count, entry) = word.split_once('*').unwrap_or(("1", word));
        std::iter::repeat_n(entry, count.parse().unwrap())
    });
    for (seconds, entry) in (1..).zip(entries) {
        if seconds > 1 && history.decide_retry() == Decision::RefreshSnapshot {
            history.begin_snapshot();
        }
        history.record_interruption(parse_interruption(entry, Duration::from_secs(seconds)));
    }
    history
}

fn format_decision(decision: Decision) -> String {
    let format_rank = |is_demoted| if is_demoted { ", demoted" } else { "" };
    match decision {
        Decision::Restart { delay, is_demoted } => {
            format!("restart after {}{}", delay.as_secs(), format_rank(is_demoted))
        }
        Decision::Requeue { is_demoted } => format!("requeue{}", format_rank(is_demoted)),
        Decision::RefreshSnapshot => "new snapshot".into(),
        Decision::Fail(error) => format!("fail: {error}"),
    }
}

#[test]
fn decides_each_retry_from_the_history() {
    for (history, expected) in [
        ("error", "fail: error"),
        ("error/shared", "requeue, demoted"),
        ("spill", "restart after 0"),
        ("2*spill", "restart after 2"),
        ("4*spill", "fail: spill; the query has failed 4 times and is not retried"),
        ("3*spill 8*stall", "restart after 0"),
        ("store", "restart after 1, demoted"),
        ("spill 2*store", "restart after 4, demoted"),
        ("spill 3*store/shared", "fail: store; the query has failed 4 times and is not retried"),
        ("hang", "restart after 0, demoted"),
        ("4*hang", "fail: hang; the query has failed 4 times and is not retried"),
        ("48*hang/ongoing", "restart after 4, demoted"),
        ("56*hang/ongoing", "fail: hang; faults have interrupted the query 56 times"),
        ("corrupted1", "restart after 0"),
        ("corrupted/unavoidable", "fail: corrupted"),
        ("corrupted1 corrupted2", "fail: corrupted"),
        ("corrupted1/shared/unavoidable", "restart after 0"),
        ("corrupted1/shared corrupted2", "fail: corrupted"),
        ("denied1 denied2 denied3", "restart after 0"),
        ("denied1 denied2 denied3 denied4", "fail: denied"),
        ("hang1 hang2 denied3", "restart after 0"),
        ("hang1 hang2/ongoing hang3/ongoing denied4", "restart after 0"),
        ("3*spill denied1", "fail: denied; the query has failed 4 times and is not retried"),
        ("changed1", "restart after 0"),
        ("changed1 changed2", "new snapshot"),
        ("changed1 changed2 changed3", "restart after 0"),
        ("changed1 denied2 changed1 denied2", "new snapshot"),
        ("8*changed/unavoidable", "new snapshot"),
        ("9*changed/unavoidable", "fail: changed"),
        ("memory", "fail: memory"),
        ("memory/larger", "requeue, demoted"),
        ("memory/shared", "requeue, demoted"),
        ("3*drain memory/narrowed", "requeue, demoted"),
        ("8*scratch", "requeue, demoted"),
        ("9*scratch", "fail: scratch"),
        ("50*scratch/contended", "requeue, demoted"),
        ("100*scratch/contended", "requeue, demoted"),
        ("65*refusal/larger", "fail: refusal; the query has failed 64 times and is not retried"),
        ("64*scratch/contended/itself", "fail: scratch; the query has failed 64 times and is not retried"),
        ("64*cache/shared", "fail: cache; the query has failed 64 times and is not retried"),
        ("100*preemption 100*drain cache", "requeue"),
        ("refusal", "fail: refusal"),
        ("refusal/larger", "requeue"),
        ("2*abort", "restart after 0"),
        ("3*abort", "fail: abort; the query has failed 3 times and is not retried"),
        ("abort/shared 2*abort", "fail: abort; the query has failed 3 times and is not retried"),
        ("2*abort unreachable", "restart after 0"),
        ("2*abort 13*unreachable 100*foreign", "restart after 0"),
        ("15*unreachable", "restart after 0"),
        ("spill abort 14*unreachable", "fail: unreachable; faults have interrupted the query 16 times"),
        ("40*unreachable/ongoing", "restart after 0"),
        ("15*unreachable 50*drain slow", "restart after 0"),
        ("15*unreachable 50*preemption/shared", "requeue"),
    ] {
        assert_eq!(format_decision(parse_history(history).decide_retry()), expected, "after {history}");
    }
}

#[test]
fn derives_each_placement_from_the_history() {
    // The largest group, and the halvings of the workers.
    for (history, expected) in [
        ("unreachable/shared", (MAX_MEMBER_COUNT, 0)),
        ("15*unreachable/shared/recovered", (MAX_MEMBER_COUNT, 0)),
        ("15*foreign/shared", (MAX_MEMBER_COUNT, 0)),
        ("abort/shared", (1, 0)),
        ("5*preemption/shared store/shared", (MAX_MEMBER_COUNT, 0)),
        ("2*unreachable/shared", (6, 0)),
        ("2*spill/shared", (1, 0)),
        ("error/shared", (1, 0)),
        ("denied/shared", (1, 0)),
        ("2*abort", (1, 0)),
        ("2*drain", (1, 0)),
        ("5*drain", (1, 3)),
        ("5*drain memory/narrowed", (1, 0)),
    ] {
        let Requirements { max_member_count, halving_count, .. } =
            parse_history(history).derive_requirements();
        assert_eq!((max_member_count, halving_count), expected, "after {history}");
    }
}

#[test]
fn derives_the_avoided_workers_from_the_history() {
    for (history, failed_ids, denied_ids) in [
        ("store1 hang2", vec![], vec![]),
        ("store1 store1", vec![1], vec![]),
        ("spill1 spill2", vec![1, 2], vec![]),
        ("denied1 hang2", vec![1], vec![1]),
        ("spill1 memory/narrowed spill2", vec![2], vec![]),
        ("denied1/shared", vec![], vec![]),
        ("changed1 changed2 changed3", vec![], vec![]),
        ("changed1 changed2 changed1 changed2 preemption", vec![], vec![]),
        ("changed1 changed2 changed1 changed2 changed1 changed2 preemption", vec![1, 2], vec![]),
    ] {
        let requirements = parse_history(history).derive_requirements();
        assert_eq!(
            [requirements.failed_worker_ids, requirements.denied_worker_ids],
            [failed_ids, denied_ids].map(|ids| BTreeSet::from_iter(ids.into_iter().map(WorkerId))),
            "after {history}"
        );
    }
}

#[test]
fn the_last_attempt_after_aborts_does_without_the_cache() {
    for (history, expected) in [("abort 14*unreachable 20*foreign", true), ("2*abort", false)] {
        assert_eq!(parse_history(history).may_read_cache(), expected, "after {history}");
    }
}
