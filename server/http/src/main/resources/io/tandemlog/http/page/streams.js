// The tables of busy streams, slow follows and agents that are behind their cursors.

import { isAborted } from "./api.js";
import {
  createNumberCell, formatBytes, formatCount, formatRate, formatTime, getElement, resizeChildren, setText, updateTable,
} from "./dom.js";
import { fetchStates, listPositionCursors, rankLags } from "./lags.js";

const LAG_ROW_COUNT = 10;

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

/** Returns the lagging streams, a note on them, and whether the scan may repeat by itself. */
async function scanLags({ prefix, cursor: selectedCursor }, isRequested) {
  const { states, isComplete } = await fetchStates(prefix, isRequested ? Infinity : MAX_AUTOMATIC_STREAM_COUNT);
  const names = listPositionCursors(states).slice(0, LAG_ROW_COUNT);
  const isRepeated = states.length < MAX_AUTOMATIC_STREAM_COUNT;
  const createResult = (note, lags = []) => ({ lags, note, isRepeated, names });
  const cursor = selectedCursor || names[0];
  if (states.length === 0) {
    return createResult(`There is no readable stream${prefix ? " with this prefix" : ""}.`);
  } else if (!isComplete) {
    return createResult(`There are ${formatCount(states.length)} streams or more. A scan reads the state of each, so it runs only on request.`);
  } else if (!cursor) {
    return createResult("No stream has a cursor that could be a position, so their lags are unknown.");
  }
  const { lags, note } = rankLags(states, cursor);
  const choice = selectedCursor || names.length === 1 ? "" : ` Other cursors: ${names.slice(1).join(", ")}.`;
  return createResult(`Scanned at ${formatTime(Date.now())}. ${note}${choice}`, lags.slice(0, LAG_ROW_COUNT));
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
    const { lags, note, isRepeated, names } = await scanLags(lagQuery, isRequested);
    if (number !== scanNumber) return;
    resizeChildren(getElement("cursor-names"), "option", names).forEach((option, index) => option.value = names[index]);
    getElement("lag-cursor").placeholder = names[0] ?? "";
    showLags(lags, note);
    if (isRepeated) nextScanMs = performance.now() + scanIntervalMs;
  } catch (error) {
    if (number !== scanNumber || isAborted(error)) return;
    if (error.status === 403) return showLags([], "The scan needs a token with the read right on these streams.");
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
  getElement("lag-cursor").placeholder = "";
  lagQuery = { prefix: "", cursor: "" };
  nextScanMs = 0;
  scanNumber++;
}

lagForm.onsubmit = (event) => {
  event.preventDefault();
  lagQuery = { prefix: getElement("lag-prefix").value, cursor: getElement("lag-cursor").value };
  runScan(true);
};
