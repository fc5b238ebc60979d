// Polls the coordinator and renders the page.

import { drawHeatmap, drawRangeChart } from "./charts.js";
import { createElement, formatDuration, formatSize, getElement, renderTable } from "./elements.js";
import { renderTimeline } from "./timeline.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const SHOWN_WORKER_COUNT = 10;
const HISTORY_PAGE_SIZE = 100;
const MIN_SHOWN_SAMPLE_COUNT = 15;

const formatState = ({ state }) => createElement("span", { className: `state-${state}` }, state);
const formatWeight = ({ weight }) => createElement("span", { className: weight < 1 ? "reduced" : "" }, weight.toFixed(2));

const listMarks = (query) => [query.retry_reason ? ", retried" : "", query.shared_with_count ? ", shared" : ""];

async function request(path, options) {
  // Credentials in the page's URL would make a relative URL invalid for fetch.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { ...options, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw Object.assign(new Error(await response.text()), { status: response.status });
  return response.json();
}

const createSizeColumn = (title, field) => [title, (item) => formatSize(item[field]), "number"];

const WORKER_COLUMNS = [
  ["Worker", (worker) => worker.address],
  ["State", formatState],
  ["Weight", formatWeight, "number"],
  createSizeColumn("Resident", "rss_bytes"),
  createSizeColumn("Peak", "peak_rss_bytes"),
  createSizeColumn("Cap", "memory_cap_bytes"),
  createSizeColumn("Reserved", "reserved_bytes"),
  createSizeColumn("Spill", "spill_bytes"),
  createSizeColumn("Cache", "partition_cache_bytes"),
];
const sumField = (items, field) => items.reduce((sum, item) => sum + item[field], 0);
/** A row is the segments of one table and key. */
const CACHE_COLUMNS = [
  ["Table", ([segment]) => segment.table_name],
  ["Key", ([segment]) => segment.key_names.join(", ")],
  ["Segments", (segments) => `${segments.length}`, "number"],
  ["Rows", (segments) => sumField(segments, "row_count").toLocaleString(), "number"],
  ["On disk", (segments) => formatSize(sumField(segments, "disk_bytes")), "number"],
];
const QUERY_COLUMNS = [
  ["Query", ({ query_id }) => createElement("a", { href: `#${query_id}` }, query_id.slice(0, 8))],
  ["User", (query) => createElement("span", { title: query.user_name }, query.user_name), "user"],
  ["State", (query) => createElement("span", { title: query.retry_reason ?? "" }, formatState(query), ...listMarks(query))],
  ["SQL", (query) => query.sql, "sql"],
  ["Queued", (query) => formatDuration(query.queued_ms), "number"],
  ["Elapsed", (query) => formatDuration(query.total_ms), "number"],
  createSizeColumn("Peak memory", "peak_memory_bytes"),
  createSizeColumn("Spilled", "spilled_bytes"),
  createSizeColumn("From cache", "partition_cache_read_bytes"),
];
const LIVE_COLUMNS = [
  ...QUERY_COLUMNS,
  ["Progress", (query) => (query.is_delivering ? "sending rows" : (query.wait_reason ?? createElement("progress", { value: query.progress })))],
  ["", (query) => (query.has_ended ? "" : createElement("button", { value: query.query_id, onclick: () => cancelQuery(query) }, "Cancel"))],
];
const ENDED_COLUMNS = [...QUERY_COLUMNS, ["Submitted", (query) => new Date(query.submitted_at_ms).toLocaleString()]];

/** The rows of the table of live queries. */
let shownLiveQueries = [];
let historyOffset = 0;

const isInUse = (id) => getElement(id).matches(":hover, :focus-within");
const formatHistorySelection = () => `${new URLSearchParams({ search: getElement("history-search").value, offset: historyOffset })}`;

function showHistoryPage(offset) {
  historyOffset = Math.max(0, offset);
  refreshPage();
}

/** While a table of queries is in use, the sections above it keep their heights, so that its rows do not move. */
function fixSectionHeights() {
  const usedId = ["ended-queries", "live-queries"].find(isInUse);
  const sections = [...document.querySelectorAll("main section")];
  const usedIndex = sections.indexOf(usedId && getElement(usedId).closest("section"));
  sections.forEach((section, index) => (section.style.height = index < usedIndex ? getComputedStyle(section).height : ""));
}

async function cancelQuery({ query_id, user_name, sql }) {
  if (!confirm(`Cancel this query of ${user_name}?\n\n${query_id}\n${sql}`)) return;
  const options = { method: "POST", headers: { "X-Plimsoll-Request": "1" } };
  await request(`api/queries/${query_id}/cancel`, options).catch((error) => alert(error.message));
}

function renderWorkers({ workers, sample_count, period_seconds }) {
  const filter = getElement("worker-filter").value.trim().toLowerCase();
  const matches = workers.filter(({ address, state }) => `${address} ${state}`.includes(filter));
  // A coordinator that has just started shows a shorter period.
  const firstIndexes = workers.map((worker) => worker.rss_percents.findIndex((percent) => percent !== null));
  const start = Math.min(sample_count - MIN_SHOWN_SAMPLE_COUNT, ...firstIndexes.filter((index) => index >= 0));
  const histories = matches.map((worker) => worker.rss_percents.slice(start));
  const shownCount = sample_count - start;
  drawRangeChart(getElement("range-chart"), histories, shownCount);
  const shownSeconds = (period_seconds * shownCount) / sample_count;
  const workersPerRow = drawHeatmap(getElement("heatmap"), histories, shownCount, shownSeconds);
  getElement("heatmap-caption").textContent =
    workersPerRow > 1 ? `Each row is the highest of ${workersPerRow} workers. Filter to see fewer.` : "One row a worker.";

  const getUsage = (worker) => worker.rss_bytes / worker.memory_cap_bytes;
  const compareWorkers = (left, right) => (left.state === "active") - (right.state === "active") || getUsage(right) - getUsage(left);
  const shown = matches.length > SHOWN_WORKER_COUNT ? matches.toSorted(compareWorkers) : matches;
  renderTable("workers", WORKER_COLUMNS, shown.slice(0, SHOWN_WORKER_COUNT), "No workers");
  getElement("workers-caption").textContent =
    matches.length > SHOWN_WORKER_COUNT ? `The ${SHOWN_WORKER_COUNT} of ${matches.length} workers that are not active, or nearest their cap.` : "";
}

function renderQueries({ live, ended, ended_count }) {
  // While the table has the pointer or the focus, a query that ends keeps its row, so that no button moves.
  const pinned = isInUse("live-queries") ? shownLiveQueries : [];
  const findQuery = (queries, { query_id }) => queries.find((query) => query.query_id === query_id);
  const refreshQuery = (query) => findQuery(live, query) ?? { ...query, state: "ended", ...findQuery(ended, query), has_ended: true };
  shownLiveQueries = [...pinned.map(refreshQuery), ...live.filter((query) => !findQuery(pinned, query))];
  renderTable("live-queries", LIVE_COLUMNS, shownLiveQueries, "No queries");
  // While the history has the pointer, only another search or page changes it.
  const { dataset } = getElement("ended-queries");
  const isPaused = getElement("ended-queries").matches(":hover:has(a)") && dataset.selection === formatHistorySelection();
  getElement("history-status").textContent = isPaused ? "paused while the pointer is on it" : "";
  if (isPaused) return;
  dataset.selection = formatHistorySelection();
  renderTable("ended-queries", ENDED_COLUMNS, ended, "No queries");
  const endOffset = historyOffset + ended.length;
  getElement("newer-queries").disabled = historyOffset === 0;
  getElement("older-queries").disabled = endOffset >= ended_count;
  getElement("history-caption").textContent = ended.length ? `${historyOffset + 1} to ${endOffset} of ${ended_count}` : "";
}

function describeMissingPlan({ state }) {
  if (state === "finished") return "This statement has no distributed plan.";
  return ["queued", "running"].includes(state) ? "This statement has no plan yet." : "No plan was recorded for this statement.";
}

function formatDetails(query) {
  const state = query.wait_reason ? `${query.state} (${query.wait_reason})` : query.state;
  return {
    summary:
      `${query.user_name}, ${state}, ${formatDuration(query.total_ms)} (${formatDuration(query.queued_ms)} queued), ` +
      `attempts ${query.attempt_count}, peak memory ${formatSize(query.peak_memory_bytes)}, spilled ${formatSize(query.spilled_bytes)}, ` +
      `shuffled ${formatSize(query.shuffled_bytes)}, read ${formatSize(query.partition_cache_read_bytes)} from the partition cache`,
    error: query.error ?? "",
    sql: query.sql,
    plan: query.plan ?? describeMissingPlan(query),
  };
}

/** Shows the query whose id is in the URL's fragment. */
async function refreshDetails() {
  const queryId = location.hash.slice(1);
  if (!queryId) return getElement("details").close();
  const query = await request(`api/queries/${encodeURIComponent(queryId)}`).catch((error) => {
    if (error.status !== 404) throw error;
  });
  if (queryId !== location.hash.slice(1)) return;
  const texts = query ? formatDetails(query) : { summary: "", error: "Not found on this coordinator." };
  for (const [name, text] of Object.entries({ title: `Query ${queryId}`, ...texts })) {
    const element = getElement(`details-${name}`);
    if (element.textContent !== text) element.textContent = text;
  }
  getElement("details-body").hidden = !query;
  if (query) renderTimeline(query.timeline);
  if (!getElement("details").open) getElement("details").showModal();
}

/** The dialog covers the header, so it has its own copy of `text`. */
function showRefreshError(text) {
  for (const id of ["error", "details-refresh-error"]) getElement(id).textContent = text;
}

async function refreshPage() {
  try {
    const selection = formatHistorySelection();
    const [memory, queries, segments] = await Promise.all(["api/workers", `api/queries?${selection}`, "api/partition-cache"].map((path) => request(path)));
    if (selection !== formatHistorySelection()) return;
    fixSectionHeights();
    renderWorkers(memory);
    renderQueries(queries);
    const segmentGroups = Map.groupBy(segments, (segment) => JSON.stringify([segment.table_name, segment.key_names]));
    renderTable("partition-cache", CACHE_COLUMNS, [...segmentGroups.values()], "Empty");
    const countInState = (items, state) => items.filter((item) => item.state === state).length;
    getElement("summary").textContent =
      `${countInState(memory.workers, "active")} active workers, ` +
      `${countInState(queries.live, "running")} running, ${countInState(queries.live, "queued")} queued`;
    await refreshDetails();
    showRefreshError("");
  } catch (error) {
    const reason = error.name === "TimeoutError" ? `no response within ${formatDuration(REQUEST_TIMEOUT_MS)}` : error.message;
    showRefreshError(`Cannot refresh: ${reason}`);
  }
}

addEventListener("hashchange", refreshPage);
getElement("worker-filter").addEventListener("input", refreshPage);
getElement("history-search").addEventListener("input", () => showHistoryPage(0));
getElement("newer-queries").addEventListener("click", () => showHistoryPage(historyOffset - HISTORY_PAGE_SIZE));
getElement("older-queries").addEventListener("click", () => showHistoryPage(historyOffset + HISTORY_PAGE_SIZE));
getElement("details").addEventListener("close", () => history.replaceState(null, "", location.href.split("#")[0]));
for (;;) {
  if (!document.hidden) await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
