// Names and records are untrusted, so they reach the page only through textContent.

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10_000;
const MAX_PROBLEM_COUNT = 8;
const MAX_RECORD_ROWS = 50;
const MAX_DATA_CHARACTERS = 400;
const CREDIT_INTERVAL_MS = 100;

const getElement = (id) => document.getElementById(id);
const formatCount = (value) => Math.round(value).toLocaleString("en-US");
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

let token = "";
let previousPoll = null;
let liveSocket = null;

function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${unit}`;
}

function setText(element, text, className = "") {
  element.textContent = text;
  element.className = className;
  return element;
}

/** Each cell is a text, or a pair of a text and a class name. */
function createRow(...cells) {
  const row = document.createElement("tr");
  row.append(...cells.map((cell) => setText(document.createElement("td"), ...[cell].flat())));
  return row;
}

function showProblems(label, problems) {
  setText(getElement("health"), label, label === "healthy" ? "badge good" : "badge bad");
  const lines = problems.slice(0, MAX_PROBLEM_COUNT);
  if (problems.length > lines.length) lines.push(`and ${problems.length - lines.length} more`);
  getElement("problems").replaceChildren(...lines.map((line) => setText(document.createElement("li"), line)));
  getElement("problems").hidden = lines.length === 0;
}

async function fetchJson(path) {
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.message), { status: response.status });
  return body;
}

/** Returns records per second by leader. A count is comparable only within one leader's term. */
function computeRecordRates(status, previous, elapsedSeconds) {
  const rates = new Map();
  status.partitions.forEach((partition, index) => {
    const before = previous.partitions[index];
    if (before?.leader === partition.leader && before.term === partition.term) {
      const rate = Math.max(0, partition.published - before.published) / elapsedSeconds;
      rates.set(partition.leader, (rates.get(partition.leader) ?? 0) + rate);
    }
  });
  return rates;
}

/** Returns the upper bound of the bucket that holds the quantile. */
function formatQuantile(counts, upperBoundsSeconds, quantile) {
  let remaining = quantile * sumValues(counts);
  const index = counts.findIndex((count) => (remaining -= count) <= 0);
  const bound = upperBoundsSeconds[index];
  return bound === undefined ? `>${1000 * upperBoundsSeconds.at(-1)}` : `≤${1000 * bound}`;
}

function showCluster(status, rates) {
  showProblems(status.state, [...(status.healthy ? [] : [status.summary, ...status.problems]), ...status.warnings]);
  getElement("identity").textContent =
    status.cluster_id ? `node ${status.node_id} of cluster ${status.cluster_id}` : "";
  const showShare = (id, items, predicate) => {
    const count = items.filter(predicate).length;
    setText(getElement(id), `${count} of ${items.length}`, count < items.length ? "bad" : "");
  };
  showShare("nodes-up", status.nodes, (node) => ["up", "draining"].includes(node.state));
  showShare("partitions-healthy", status.partitions, (partition) => partition.healthy);
  setText(getElement("record-rate"), rates ? formatCount(sumValues([...rates.values()])) : "–");
  setText(getElement("in-doubt"), formatCount(status.in_doubt ?? 0));

  getElement("nodes").replaceChildren(...status.nodes.map((node) => {
    const hasReport = (node.disk ?? "unknown") !== "unknown";
    return createRow(
      node.id,
      [node.state, node.state === "up" ? "good" : "bad"],
      node.address,
      node.zone || "–",
      [node.leader_count, "number"],
      [node.replica_count, "number"],
      [rates && hasReport ? formatCount(rates.get(node.id) ?? 0) : "–", "number"],
      hasReport ? [node.disk.replace("_", " "), node.disk === "ok" ? "" : "bad"] : "–",
      [hasReport ? formatBytes(node.log_bytes) : "–", "number"],
      [hasReport ? formatBytes(node.free_bytes) : "–", "number"]);
  }));

  // Transactions are in doubt all the time under load, so only a partition without progress is listed.
  const isStuck = (partition, index) =>
    partition.in_doubt > 0 && previousPoll?.status.partitions[index]?.published === partition.published;
  const listed = status.partitions.filter((partition, index) => !partition.healthy || isStuck(partition, index));
  getElement("partition-panel").hidden = listed.length === 0;
  getElement("partitions").replaceChildren(...listed.map((partition) => createRow(
    partition.id,
    [partition.healthy ? "waiting" : "unhealthy", "bad"],
    partition.leader || "none",
    partition.replicas.join(", "),
    [formatCount(partition.lag), "number"],
    [formatCount(partition.in_doubt), "number"])));
}

function showGateway(node, previous, elapsedSeconds) {
  const { counts, upper_bounds_s: bounds } = node.commit_latency;
  const added = counts.map((count, index) => Math.max(0, count - (previous?.commit_latency.counts[index] ?? count)));
  const commitCount = sumValues(added);
  setText(getElement("commit-rate"), previous ? formatCount(commitCount / elapsedSeconds) : "–");
  setText(getElement("latency"),
    commitCount === 0 ? "–" : `${formatQuantile(added, bounds, 0.5)} / ${formatQuantile(added, bounds, 0.99)} ms`);
  const { count, stalled, behind, slowest } = node.follows;
  setText(getElement("follows"), formatCount(count));
  setText(getElement("slow-counts"), `${formatCount(stalled)} / ${formatCount(behind)}`, stalled > 0 ? "bad" : "");
  getElement("slow-panel").hidden = slowest.length === 0;
  getElement("slow-follows").replaceChildren(...slowest.map((follow) => createRow(
    [follow.stream, "name"],
    follow.stalled ? ["stalled", "bad"] : "behind",
    [formatCount(follow.lag), "number"])));
}

async function pollStatus() {
  try {
    const [status, node] = await Promise.all([fetchJson("v1/status"), fetchJson("v1/node")]);
    const timeMs = performance.now();
    const elapsedSeconds = previousPoll && (timeMs - previousPoll.timeMs) / 1000;
    showCluster(status, previousPoll && computeRecordRates(status, previousPoll.status, elapsedSeconds));
    showGateway(node, previousPoll?.node, elapsedSeconds);
    previousPoll = { status, node, timeMs };
    getElement("token-form").hidden = true;
    getElement("content").className = "";
  } catch (error) {
    const needsToken = error.status === 401 || error.status === 403;
    showProblems(needsToken ? "token required" : "no answer", [error.message]);
    getElement("token-form").hidden = !needsToken;
    getElement("content").className = "stale";
    previousPoll = null;
  }
}

function showRecord(record) {
  const text = record.data ?? `base64: ${record.data_base64}`;
  const rows = getElement("records");
  rows.prepend(createRow(
    [record.offset, "number"],
    new Date(Number(record.timestamp) / 1000).toISOString().replace("T", " ").slice(0, -1),
    [record.sender, "name"],
    [text.length > MAX_DATA_CHARACTERS ? `${text.slice(0, MAX_DATA_CHARACTERS)}…` : text, "data"]));
  rows.children[MAX_RECORD_ROWS]?.remove();
  getElement("record-panel").hidden = false;
}

function stopFollow(message, className) {
  const socket = liveSocket;
  liveSocket = null;
  socket?.close();
  getElement("stop").disabled = true;
  setText(getElement("follow-state"), message, className);
}

/** Follows a stream, and resumes at the next offset after a lost connection. */
function followStream(stream, from) {
  const encodedToken = btoa(String.fromCharCode(...new TextEncoder().encode(token)))
    .replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
  const url = new URL("v1/websocket", location.href).href.replace(/^http/, "ws");
  const socket = new WebSocket(url, token ? ["tandem.v1", `tandem.token.${encodedToken}`] : "tandem.v1");
  const sendMessage = (message) => socket.send(JSON.stringify({ streams: [stream], ...message }));
  liveSocket = socket;
  getElement("stop").disabled = false;

  socket.onopen = () => sendMessage({ type: "follow", from, credit: MAX_RECORD_ROWS });
  socket.onmessage = (message) => {
    let recordCount = 0;
    for (const event of JSON.parse(message.data)) {
      if (event.type === "opened") {
        from = `${event.offset}@${event.history}`;
        setText(getElement("follow-state"), "following", "good");
      } else if (event.type === "record") {
        from = event.next_position;
        recordCount++;
        showRecord(event);
      } else if (event.error && !(event.type === "closed" && event.retryable)) {
        stopFollow(event.message, "bad");
      }
    }
    // The delay bounds the page's work; on a faster stream the view falls behind.
    if (recordCount > 0) {
      setTimeout(() => socket.readyState === WebSocket.OPEN && sendMessage({ type: "credit", credit: recordCount }),
        CREDIT_INTERVAL_MS);
    }
  };
  socket.onclose = () => {
    if (liveSocket !== socket) return;
    setText(getElement("follow-state"), "reconnecting", "bad");
    setTimeout(() => liveSocket === socket && followStream(stream, from), POLL_INTERVAL_MS);
  };
}

getElement("token-form").onsubmit = (event) => {
  event.preventDefault();
  token = getElement("token").value.trim();
  getElement("token").value = "";
  pollStatus();
};

getElement("follow-form").onsubmit = (event) => {
  event.preventDefault();
  stopFollow("connecting", "muted");
  getElement("records").replaceChildren();
  followStream(getElement("stream").value, "last:20");
};

getElement("stop").onclick = () => stopFollow("stopped", "muted");

for (;;) {
  if (!document.hidden) await pollStatus();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
