// Polls the status, shows the cluster's health, and handles the token.

import { fetchLines, fetchText, hasToken, isAborted, setToken } from "./api.js";
import { HISTORY_SECONDS } from "./chart.js";
import { clearCurrentState, showCluster } from "./cluster.js";
import { formatCount, getElement, resizeChildren, setText } from "./dom.js";
import { resetLiveView, setNodeSilent } from "./live.js";
import { resetStreams, showStreams } from "./streams.js";

/** Each poll asks every node, so the interval grows with their count. */
const MIN_POLL_INTERVAL_MS = 2000;
const POLL_INTERVAL_MS_PER_NODE = 5;

/** A status round takes at most about 1 s, even if other nodes are silent. */
const SILENCE_TIMEOUT_MS = 2500;
const MAX_PROBLEM_COUNT = 6;

const SEVERITY_BY_STATE = { healthy: "good", degraded: "warning" };

let pollIntervalMs = MIN_POLL_INTERVAL_MS;
let pollTimer;
let pollNumber = 0;
let updateTimeMs = null;
let answeredRequestTimeMs = 0;
let answeredNodeCount = Infinity;
let isChangingToken = false;

function showHealth(label, severity, summary = "", details = []) {
  setText(getElement("health"), label, `badge ${severity}`);
  const lines = details.slice(0, MAX_PROBLEM_COUNT);
  if (details.length > lines.length) lines.push(`and ${formatCount(details.length - lines.length)} more`);
  setText(getElement("summary"), summary);
  resizeChildren(getElement("problem-list"), "li", lines).forEach((item, index) => setText(item, lines[index]));
  const className = `panel ${severity === "bad" ? "bad" : "warning"}`;
  Object.assign(getElement("problems"), { className, hidden: !summary && lines.length === 0 });
}

function showAge() {
  const ageMs = Date.now() - (updateTimeMs ?? Date.now());
  const isOld = getElement("content").className === "stale" || ageMs > pollIntervalMs + SILENCE_TIMEOUT_MS;
  setText(getElement("age"), updateTimeMs !== null && isOld ? `figures are ${formatCount(ageMs / 1000)} s old` : "");
}

function markStale() {
  getElement("content").className = "stale";
  clearCurrentState();
  showAge();
}

function showFailure(label, summary, details) {
  showHealth(label, "bad", summary, details);
  markStale();
}

function showSilence(cause) {
  showFailure("no answer", "The node that serves this page does not answer.",
    [cause, "The rest of the cluster may be working. The table of nodes links to their pages."]);
  setNodeSilent(true);
}

function showStatus(status) {
  updateTimeMs = Date.now();
  pollIntervalMs = Math.max(MIN_POLL_INTERVAL_MS, POLL_INTERVAL_MS_PER_NODE * status.nodes.length);
  // The summary has the first problem, and the table of tasks has the splits.
  const warnings = status.warnings.filter((warning) => !warning.startsWith("the split of"));
  showHealth(status.state, SEVERITY_BY_STATE[status.state] ?? "bad", status.healthy ? "" : status.summary,
    [...status.problems.slice(1), ...warnings]);
  setText(getElement("identity"), status.cluster_id ? `node ${status.node_id} of cluster ${status.cluster_id}` : "");
  Object.assign(getElement("content"), { className: "", hidden: false });
  getElement("live-panel").hidden = false;
  getElement("token-form").hidden = !isChangingToken;
  showCluster(status);
  showStreams(status);
  showAge();
}

function showTokenForm() {
  const wasHidden = getElement("token-form").hidden;
  getElement("token-form").hidden = false;
  if (wasHidden) getElement("token").focus();
}

function hideFigures() {
  updateTimeMs = null;
  getElement("content").hidden = true;
  setText(getElement("identity"), "");
  resetStreams();
  showAge();
}

function showRefusal({ status, message }) {
  hideFigures();
  // A token without the monitor right may still follow its own streams.
  getElement("live-panel").hidden = status === 401;
  if (status === 401) resetLiveView();
  if (!hasToken()) {
    showHealth("token required", "muted");
  } else {
    showHealth("token refused", "bad", status === 401 ? "This token was refused." : "This token may not see the status.",
      [message]);
  }
  showTokenForm();
}

/** A node that is cut off refuses every token, but `/ready` needs none. */
async function showUnavailability(message) {
  const readyError = await fetchLines("ready").then(() => null, (error) => error);
  if (readyError?.status === 503) {
    showFailure("unavailable", "Writes are unavailable at this node.", [
      "It reaches under half of the cluster's nodes, or is starting or stopping.",
      "Until that ends it cannot verify a token. To see which nodes are down, open the page of another node, or choose \"Change token\" and enter the cluster's secret.",
    ]);
  } else if (!readyError || !isAborted(readyError)) {
    showFailure("no status", "The node cannot report the cluster's status.", [message]);
  }
}

async function fetchAndShowStatus() {
  const requestTimeMs = Date.now();
  const missingSeconds = Math.ceil((requestTimeMs - answeredRequestTimeMs) / 1000) + 2;
  const query = { activity: true, history_s: Math.max(1, Math.min(HISTORY_SECONDS, missingSeconds)) };
  const silenceTimer = setTimeout(showSilence, SILENCE_TIMEOUT_MS, "It may be paused, overloaded or unreachable.");
  const result = await fetchLines("v1/status", { query }).catch((error) => error);
  clearTimeout(silenceTimer);
  if (isAborted(result) || document.hidden) return;
  if (Array.isArray(result)) {
    // A node that answers again brings the traffic that earlier points have lacked.
    const nodeCount = result[0].activity?.nodes.length ?? 0;
    answeredRequestTimeMs = nodeCount > answeredNodeCount ? 0 : requestTimeMs;
    answeredNodeCount = nodeCount;
    showStatus(result[0]);
  } else if (result.status === undefined) {
    return showSilence(`The request failed: ${result.message}.`);
  } else if (result.status === 401 || (result.status === 403 && hasToken())) {
    showRefusal(result);
  } else {
    await showUnavailability(result.message);
  }
  setNodeSilent(false);
}

async function pollStatus() {
  clearTimeout(pollTimer);
  const startMs = performance.now();
  const number = ++pollNumber;
  try {
    if (!document.hidden) await fetchAndShowStatus();
  } finally {
    // A change of the token may have started another poll.
    if (number === pollNumber) pollTimer = setTimeout(pollStatus, startMs + pollIntervalMs - performance.now());
  }
}

function switchToken(token) {
  setToken(token);
  isChangingToken = false;
  getElement("token").value = "";
  getElement("change-token").hidden = getElement("sign-out").hidden = !hasToken();
  hideFigures();
  resetLiveView();
  showHealth("loading", "muted");
  pollStatus();
}

getElement("token-form").onsubmit = (event) => {
  event.preventDefault();
  switchToken(getElement("token").value.trim());
};

getElement("token-form").onkeydown = (event) => {
  if (event.key === "Escape" && isChangingToken) {
    isChangingToken = false;
    getElement("token-form").hidden = true;
    getElement("change-token").focus();
  }
};

getElement("change-token").onclick = () => {
  isChangingToken = true;
  showTokenForm();
};

getElement("sign-out").onclick = () => switchToken("");

// A link cannot send the token.
getElement("metrics-link").onclick = async (event) => {
  if (!hasToken()) return;
  event.preventDefault();
  setText(getElement("metrics"), await fetchText("metrics").catch((error) => `The request failed: ${error.message}`));
  getElement("metrics-dialog").showModal();
};

getElement("metrics-dialog").onclose = () => setText(getElement("metrics"), "");

// A hidden page does not poll, so it does not know the state when it becomes visible.
document.onvisibilitychange = () => {
  if (updateTimeMs !== null) {
    showHealth("updating", "muted");
    markStale();
  }
  pollStatus();
};

setInterval(showAge, 500);
pollStatus();
