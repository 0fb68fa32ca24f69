// The tables of busy streams, slow follows and agents that are behind their cursors.

import { fetchLines, isAborted } from "./api.js";
import {
  createNumberCell, formatBytes, formatCount, formatRate, formatTime, getElement, resizeChildren, setText, updateTable,
} from "./dom.js";

const LAG_ROW_COUNT = 10;
const SCAN_TIMEOUT_MS = 600_000;

/** A scan reads every stream with the prefix, so it repeats by itself only below this count. */
const MAX_AUTOMATIC_STREAM_COUNT = 2000;

/** A listing visits every partition, so the interval between automatic scans grows with their count. */
const MIN_SCAN_INTERVAL_MS = 6000;
const SCAN_INTERVAL_MS_PER_PARTITION = 100;

const lagForm = getElement("lag-form");
let lagQuery = { prefix: "", cursor: "" };
let nextScanMs = 0;
let scanIntervalMs = MIN_SCAN_INTERVAL_MS;
let scanNumber = 0;

/** The node sends null for a name that the token may not see. */
function createNameCell(stream) {
  return stream === null ? { text: "hidden name", className: "name muted" } : { text: stream, className: "name", stream };
}

function showBusiestStreams({ busiest_streams: streams, complete }) {
  updateTable("busiest", streams.map((stream, index) => [
    stream.stream === null ? index : `/${stream.stream}`,
    createNameCell(stream.stream),
    createNumberCell(formatRate(stream.records_per_s)),
    createNumberCell(`${formatRate(stream.share_percent)}%`),
    createNumberCell(formatBytes(stream.bytes_per_s), "optional"),
    createNumberCell(stream.leader || "–", "optional"),
  ]));
  const hasHiddenName = streams.some((stream) => stream.stream === null);
  setText(getElement("busiest-note"), !complete ? "Measuring…"
    : streams.length === 0 ? "No stream is being written."
    : hasHiddenName ? "A name needs the read right on it, or the admin right." : "");
}

function showFollows({ count, stalled, behind, slowest }) {
  // One stream can have several slow follows, so a key includes the number of earlier ones.
  const countEarlier = (index) => slowest.slice(0, index).filter(({ stream }) => stream === slowest[index].stream).length;
  updateTable("slow-follows", slowest.map((follow, index) => [
    `${countEarlier(index)}/${follow.stream ?? ""}`,
    createNameCell(follow.stream),
    createNumberCell(formatCount(follow.lag)),
    follow.stalled ? { text: "stalled", className: "warning" } : "catching up",
    createNumberCell(follow.node, "optional"),
  ]));
  setText(getElement("follow-counts"),
    `Follows on all nodes: ${formatCount(count)} open, ${formatCount(stalled)} stalled, ${formatCount(behind)} catching up.`);
}

/** Returns the names of the cursors on `streams`, the most frequent first. */
async function findCursorNames(streams) {
  const states = await fetchLines("v1/stat", { body: { streams } });
  const groups = Map.groupBy(states.flatMap((state) => Object.keys(state.cursors)), (name) => name);
  return [...groups.keys()].sort((first, second) =>
    groups.get(second).length - groups.get(first).length || first.length - second.length);
}

/** Lists the streams to which a scan applies, and selects their most frequent cursor if none is selected. */
async function prepareScan(query) {
  const streams = await fetchLines("v1/streams", { query: { prefix: query.prefix, limit: MAX_AUTOMATIC_STREAM_COUNT } });
  if (streams.length > 0 && !query.cursor) {
    const names = (await findCursorNames(streams.map(({ stream }) => stream))).slice(0, LAG_ROW_COUNT);
    resizeChildren(getElement("cursor-names"), "option", names).forEach((option, index) => option.value = names[index]);
    query.cursor = names[0] ?? "";
    if (document.activeElement !== getElement("lag-cursor")) getElement("lag-cursor").value ||= query.cursor;
  }
  return streams.length;
}

/** Returns the lagging streams, a note on them, and whether the scan may repeat by itself. */
async function scanLags(query, isRequested) {
  const streamCount = await prepareScan(query);
  const isRepeated = streamCount < MAX_AUTOMATIC_STREAM_COUNT;
  const createResult = (note, lags = []) => ({ lags, note, isRepeated });
  if (streamCount === 0) {
    return createResult(`There is no readable stream${query.prefix ? " with this prefix" : ""}.`);
  } else if (!isRepeated && !isRequested) {
    return createResult(`There are ${formatCount(streamCount)} streams or more. A scan reads the state of each, so it runs only on request.`);
  } else if (!query.cursor) {
    return createResult("No stream has a cursor.");
  }
  const lines = await fetchLines("v1/lag", { query: { ...query, limit: LAG_ROW_COUNT }, timeoutMs: SCAN_TIMEOUT_MS });
  const lags = lines.filter(({ lag }) => lag > 0);
  const explanation = lags.length > 0 ? "A stream without this cursor counts all its records." : "No stream is behind.";
  return createResult(`Scanned at ${formatTime(Date.now())}. ${explanation}`, lags);
}

function showLags(lags, note, className = "note") {
  updateTable("lags", lags.map(({ stream, lag, cursor }) => [
    stream, createNameCell(stream), createNumberCell(formatCount(lag)), createNumberCell(formatCount(cursor), "optional"),
  ]));
  setText(getElement("lag-note"), note, className);
}

async function runScan(isRequested) {
  const number = ++scanNumber;
  nextScanMs = Infinity;
  if (isRequested || !getElement("lag-note").textContent) showLags([], "Scanning…");
  try {
    const { lags, note, isRepeated } = await scanLags(lagQuery, isRequested);
    if (number !== scanNumber) return;
    showLags(lags, note);
    if (isRepeated) nextScanMs = performance.now() + scanIntervalMs;
  } catch (error) {
    if (number !== scanNumber || isAborted(error)) return;
    showLags([], `The scan failed: ${error.message}`, "note bad");
    nextScanMs = performance.now() + scanIntervalMs;
  }
}

export function showStreams({ activity, partitions }) {
  if (!activity) return;
  showBusiestStreams(activity);
  showFollows(activity.follows);
  scanIntervalMs = Math.max(MIN_SCAN_INTERVAL_MS, SCAN_INTERVAL_MS_PER_PARTITION * partitions.length);
  if (performance.now() >= nextScanMs) runScan(false);
}

/** Removes the names that the previous token could see. */
export function resetStreams() {
  ["busiest", "slow-follows", "lags", "cursor-names", "lag-note"].forEach((id) => getElement(id).replaceChildren());
  lagForm.reset();
  lagQuery = { prefix: "", cursor: "" };
  nextScanMs = 0;
}

lagForm.onsubmit = (event) => {
  event.preventDefault();
  lagQuery = { prefix: getElement("lag-prefix").value, cursor: getElement("lag-cursor").value };
  runScan(true);
};
