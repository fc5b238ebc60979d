// Draws a query's timeline as a table of bars on one time axis. Times are microseconds since submission.

import { createElement, formatDuration, formatSize, getElement, renderTable } from "./elements.js";

const AXIS_INTERVAL_COUNT = 5;
const STAGE_LEGEND =
  "A stage is grey until its first split, blue until its first worker finishes, and orange until its last does. " +
  "The mark is the median finish.";

const formatTime = (microseconds) => formatDuration(Math.round(microseconds / 100) / 10);

/** A row has a name, a duration, a note, and bars as [class, start, end]. */
function buildStageRow(stage, attemptEndUs) {
  const endUs = stage.last_finish_us ?? attemptEndUs;
  const [runStartUs, runEndUs] = [stage.first_split_us ?? stage.start_us, stage.first_finish_us ?? endUs];
  const bars = [
    ["starting", stage.start_us, runStartUs],
    ["running", runStartUs, runEndUs],
    ["finishing", runEndUs, endUs],
  ].filter(([, start, end]) => start < end);
  if (stage.median_finish_us !== null) bars.push(["median", stage.median_finish_us, stage.median_finish_us]);
  let note = `${stage.finished_count} of ${stage.worker_count} finished`;
  if (stage.last_worker) note += `, last ${stage.last_worker}`;
  if (stage.awaited_workers) note += `, waiting for ${stage.awaited_workers.join(" ")}`;
  if (stage.moved_range_count) note += `; moved ranges ${stage.moved_range_count}`;
  if (stage.sent_frame_count) note += `; sent ${formatSize(stage.sent_bytes)}, frames ${stage.sent_frame_count}`;
  const name = createElement("span", { className: "stage-name" }, `stage ${stage.stage}`);
  return { name, durationUs: endUs - stage.start_us, note, bars };
}

/** Spans of the same kind and reason share a row, except for attempts. */
function listRows(spans) {
  const rows = [];
  let attemptCount = 0;
  for (const { kind, start_us, end_us, reason = "", stages = [] } of spans) {
    const name = kind === "attempt" ? `attempt ${++attemptCount}` : kind;
    let row = rows.find((other) => other.name === name && other.note === reason);
    if (!row) rows.push((row = { name, durationUs: 0, note: reason, bars: [] }));
    row.durationUs += end_us - start_us;
    row.bars.push([kind, start_us, end_us]);
    rows.push(...stages.map((stage) => buildStageRow(stage, end_us)));
  }
  return rows;
}

/** Returns the smallest round interval for which the axis reaches `endUs`. */
function chooseAxisInterval(endUs) {
  const minimumUs = Math.max(endUs / AXIS_INTERVAL_COUNT, 1000);
  const magnitude = 10 ** Math.floor(Math.log10(minimumUs));
  return magnitude * [1, 1.5, 2, 3, 4, 5, 6, 8, 10].find((factor) => factor * magnitude >= minimumUs);
}

export function renderTimeline({ spans, is_open, omitted_stage_count }) {
  const intervalUs = chooseAxisInterval(spans.at(-1)?.end_us ?? 0);
  const formatPercent = (timeUs) => `${(100 * timeUs) / (intervalUs * AXIS_INTERVAL_COUNT)}%`;
  const createTrack = (children) => createElement("div", { className: "track" }, ...children);
  const createLabel = (_, index) => {
    const label = createElement("span", {}, formatTime(index * intervalUs));
    label.style.left = formatPercent(index * intervalUs);
    return label;
  };
  const createBar = ([kind, startUs, endUs]) => {
    const title = `${kind}: ${formatTime(startUs)} to ${formatTime(endUs)}`;
    const bar = createElement("div", { className: `bar bar-${kind}`, title });
    Object.assign(bar.style, { left: formatPercent(startUs), width: formatPercent(endUs - startUs) });
    return bar;
  };
  const columns = [
    ["Span", (row) => row.name, "name"],
    ["Duration", (row) => formatTime(row.durationUs), "number"],
    [createTrack(Array.from({ length: AXIS_INTERVAL_COUNT + 1 }, createLabel)), (row) => createTrack(row.bars.map(createBar)), "bars"],
    ["Details", (row) => row.note, "note"],
  ];
  renderTable("timeline", columns, listRows(spans), "This statement has no timeline.");
  const sentences = [
    spans.some((span) => span.stages) && STAGE_LEGEND,
    omitted_stage_count > 0 && `Stages omitted: ${omitted_stage_count}.`,
    is_open && "The last span has not ended.",
  ];
  getElement("timeline-caption").textContent = sentences.filter(Boolean).join(" ");
}
