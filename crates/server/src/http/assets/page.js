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

const isLive = ({ state }) => ["queued", "running"].includes(state);
const listMarks = (query) => [query.retry_reason ? ", retried" : "", query.shared_with_count ? ", shared" : ""];

async function request(path, options) {
  // Credentials in the page's URL would make a relative URL invalid for fetch.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { ...options, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw Object.assign(new Error(await response.text()), { status: response.status });
  return response.json();
}

const createSizeColumn = (title, field) => [title, (item) => formatSize(item[field]), "number"];

/** A query whose coordinator was lost has only the figures that were saved while it ran. */
const markBound = (query, text) => (query.total_ms === null ? `≥ ${text}` : text);
const formatQuerySize = (query, field) => markBound(query, formatSize(query[field]));
const formatQueuedTime = (query) => markBound(query, formatDuration(query.queued_ms));
const formatTotalTime = (query) => markBound(query, formatDuration(query.total_ms ?? query.elapsed_ms));
const createQuerySizeColumn = (title, field) => [title, (query) => formatQuerySize(query, field), "number"];

function formatActivity(query) {
  if (!isLive(query)) return "";
  if (query.is_delivering) return "sending rows";
  return query.wait_reason ? createElement("span", { title: query.wait_reason }, query.wait_reason) : createElement("progress", { value: query.progress });
}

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
const isComplete = (segment) => segment.complete_column_count > 0;
/** A row is the segments of one table and key. */
const CACHE_COLUMNS = [
  ["Table", ([segment]) => segment.table_name],
  ["Key", ([segment]) => segment.key_names.join(", ")],
  ["Segments", (segments) => `${segments.length}`, "number"],
  ["Rows", (segments) => `${sumField(segments, "row_count").toLocaleString()}${segments.every(isComplete) ? "" : " (incomplete)"}`, "number"],
  ["On disk", (segments) => formatSize(sumField(segments, "disk_bytes")), "number"],
];
const QUERY_COLUMNS = [
  ["Query", ({ query_id }) => createElement("a", { href: `#${query_id}` }, query_id.slice(0, 8))],
  ["User", (query) => createElement("span", { title: query.user_name }, query.user_name), "user"],
  ["State", (query) => createElement("span", { title: query.retry_reason ?? "" }, formatState(query), ...listMarks(query))],
  ["SQL", (query) => query.sql, "sql"],
  ["Queued", formatQueuedTime, "number"],
  ["Elapsed", formatTotalTime, "number"],
  createQuerySizeColumn("Peak memory", "peak_memory_bytes"),
  createQuerySizeColumn("Spilled", "spilled_bytes"),
  createQuerySizeColumn("From cache", "partition_cache_read_bytes"),
];
const LIVE_COLUMNS = [
  ...QUERY_COLUMNS,
  ["Progress", formatActivity, "activity"],
  ["", (query) => (isLive(query) ? createElement("button", { value: query.query_id, onclick: () => cancelQuery(query) }, "Cancel") : "")],
];
const ENDED_COLUMNS = [...QUERY_COLUMNS, ["Submitted", (query) => new Date(query.submitted_at_ms).toLocaleString()]];

/** The rows of the table of live queries. */
let shownLiveQueries = [];
let historyOffset = 0;

const findQuery = (queries, { query_id }) => queries.find((query) => query.query_id === query_id);
/** While the table of live queries has the pointer or the focus, a query that ends keeps its row, so that no button moves. */
const listPinnedQueries = () => (getElement("live-queries").matches(":hover, :focus-within") ? shownLiveQueries : []);
const formatHistorySelection = () => `${new URLSearchParams({ search: getElement("history-search").value, offset: historyOffset })}`;

function showHistoryPage(offset) {
  historyOffset = Math.max(0, offset);
  refreshPage();
}

/** Keeps a table of queries that has the pointer in its place. The sections above it do not shrink, and the page scrolls if they grow. */
function renderUnderPointer(render) {
  const table = document.querySelector("#live-queries:hover, #ended-queries:hover");
  const sections = [...document.querySelectorAll("main section")];
  const tableIndex = sections.indexOf(table?.closest("section"));
  sections.forEach((section, index) => (section.style.minHeight = index < tableIndex ? getComputedStyle(section).height : ""));
  const previousTop = table?.getBoundingClientRect().top;
  render();
  if (!table) return;
  const targetY = scrollY + table.getBoundingClientRect().top - previousTop;
  document.body.style.minHeight = `calc(100vh + ${targetY}px)`;
  scrollTo(scrollX, targetY);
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

/** Returns `null` if the coordinator does not know the query. */
const fetchQuery = (queryId) =>
  request(`api/queries/${encodeURIComponent(queryId)}`).catch((error) => {
    if (error.status !== 404) throw error;
    return null;
  });

/** Returns the entries of the pinned queries that have just ended, whichever page or search the history shows. */
async function fetchOutcomes({ live, ended }) {
  const queries = listPinnedQueries().filter((query) => isLive(query) && !findQuery(live, query));
  const fetchOutcome = async (query) => findQuery(ended, query) ?? (await fetchQuery(query.query_id)) ?? { ...query, state: "ended" };
  return Promise.all(queries.map(fetchOutcome));
}

function renderQueries({ live, ended, ended_count }, outcomes) {
  const pinned = listPinnedQueries();
  const refreshQuery = (query) => findQuery([...live, ...outcomes, ...ended], query) ?? query;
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
  return isLive({ state }) ? "This statement has no plan yet." : "No plan was recorded for this statement.";
}

function formatDetails(query) {
  const state = query.wait_reason ? `${query.state} (${query.wait_reason})` : query.state;
  return {
    summary:
      `${query.user_name}, ${state}, ${formatTotalTime(query)} (${formatQueuedTime(query)} queued), ` +
      `attempts ${query.attempt_count}, peak memory ${formatQuerySize(query, "peak_memory_bytes")}, spilled ${formatQuerySize(query, "spilled_bytes")}, ` +
      `shuffled ${formatQuerySize(query, "shuffled_bytes")}, read ${formatQuerySize(query, "partition_cache_read_bytes")} from the partition cache`,
    error: query.error ?? "",
    sql: query.sql,
    plan: query.plan ?? describeMissingPlan(query),
  };
}

/** Shows the query whose id is in the URL's fragment. */
async function refreshDetails() {
  const queryId = location.hash.slice(1);
  if (!queryId) return getElement("details").close();
  let errorText = "Not found on this coordinator.";
  const query = await fetchQuery(queryId).catch((error) => {
    if (error.status !== 409) throw error;
    errorText = error.message;
  });
  if (queryId !== location.hash.slice(1)) return;
  const texts = query ? formatDetails(query) : { summary: "", error: errorText };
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
    const outcomes = await fetchOutcomes(queries);
    if (selection !== formatHistorySelection()) return;
    renderUnderPointer(() => {
      renderWorkers(memory);
      renderQueries(queries, outcomes);
    });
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
