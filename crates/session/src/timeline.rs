//! A query's timeline as the text for `EXPLAIN ANALYZE`.

use bytesize::ByteSize;
use plimsoll_store::{StageSpan, Timeline};

/// Returns one line for each span and stage.
pub(crate) fn format_timeline(timeline: &Timeline) -> String {
    let mut lines = vec!["Timeline, in ms since submission:".to_owned()];
    for span in &timeline.spans {
        let reason = span.reason.as_ref().map_or(String::new(), |reason| format!(": {reason}"));
        let name = format!("{:?}", span.kind).to_lowercase();
        lines.push(format!("{}  {name}{reason}", format_interval(span.start_us, span.end_us)));
        lines.extend(span.stages.iter().map(|stage| {
            let interval = format_interval(stage.start_us, stage.last_finish_us.unwrap_or(span.end_us));
            format!("{interval}    stage {}: {}", stage.stage, format_stage(stage))
        }));
    }
    if timeline.omitted_stage_count > 0 {
        lines.push(format!("  stages omitted: {}", timeline.omitted_stage_count));
    }
    lines.join("\n")
}

fn format_time(time_us: u64) -> String {
    format!("{:.1}", time_us as f64 / 1e3)
}

fn format_interval(start_us: u64, end_us: u64) -> String {
    format!("{:>9} ..{:>9}", format_time(start_us), format_time(end_us))
}

fn format_stage(stage: &StageSpan) -> String {
    let times = [
        ("first split", stage.first_split_us),
        ("first finish", stage.first_finish_us),
        ("median finish", stage.median_finish_us),
        // On fewer than ten workers it is the last finish.
        ("90% finish", stage.p90_finish_us.filter(|_| stage.worker_count >= 10)),
    ];
    let times =
        times.into_iter().filter_map(|(name, time_us)| Some(format!("{name} {}", format_time(time_us?))));
    let end = match stage.last_worker {
        Some(address) => format!("last worker {address}"),
        None => format!("{} of {} workers finished", stage.finished_count, stage.worker_count),
    };
    let traffic = (stage.sent_frame_count > 0)
        .then(|| format!("sent {}, frames {}", ByteSize(stage.sent_bytes), stage.sent_frame_count));
    let awaited = Vec::from_iter(stage.awaited_workers.iter().map(ToString::to_string)).join(" ");
    let awaited = (!awaited.is_empty()).then(|| format!("waiting for {awaited}"));
    let moved = (stage.moved_range_count > 0).then(|| format!("moved ranges {}", stage.moved_range_count));
    Vec::from_iter(times.chain([end]).chain(awaited).chain(traffic).chain(moved)).join(", ")
}
