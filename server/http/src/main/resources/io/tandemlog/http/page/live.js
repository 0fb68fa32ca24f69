// The live view of one stream.

import { fetchLines, isAborted, openSocket } from "./api.js";
import { createElement, getElement, isInUse, setText } from "./dom.js";

const MAX_RECORD_COUNT = 50;
const MAX_MATCH_COUNT = 12;
const PREVIEW_GRAPHEME_COUNT = 200;
const CREDIT_INTERVAL_MS = 100;
const LAG_CHECK_INTERVAL_MS = 1000;
const MAX_LAG_RECORD_COUNT = 4 * MAX_RECORD_COUNT;
const RECONNECT_DELAY_MS = 2000;
const TYPING_DELAY_MS = 250;

const segmenter = new Intl.Segmenter();
const input = getElement("stream");
let liveSocket = null;
let state = { text: "", className: "" };
let isNodeSilent = false;
let typingTimer;
let searchNumber = 0;

/** The latest records that have arrived while the reader uses a shown one. */
let heldRecords = [];

function showState(text = state.text, className = state.className) {
  state = { text, className };
  const isUnconfirmed = isNodeSilent && liveSocket !== null;
  setText(getElement("follow-state"), isUnconfirmed ? "no answer from the node" : text, isUnconfirmed ? "bad" : className);
}

/** A socket to a paused node stays open, so only the status poll notices the pause. */
export function setNodeSilent(isSilent) {
  isNodeSilent = isSilent;
  showState();
}

function abbreviateText(text) {
  let count = 0;
  for (const { index } of segmenter.segment(text)) {
    if (count++ === PREVIEW_GRAPHEME_COUNT) return `${text.slice(0, index)}…`;
  }
  return text;
}

function createRecordElement(record) {
  const text = record.data ?? `base64: ${record.data_base64}`;
  const time = new Date(Number(record.timestamp) / 1000).toISOString().replace("T", " ").replace("Z", " UTC");
  const summary = createElement("summary");
  summary.append(
    createElement("span", `offset ${record.offset}`),
    createElement("span", time, "muted"),
    createElement("span", `from ${record.sender}`, "name muted"),
    createElement("span", abbreviateText(text), "data"));
  const details = createElement("details");
  details.append(summary);
  details.addEventListener("toggle", () => {
    const fields = createElement("dl");
    const headers = Object.entries(record.headers ?? {}).map(([name, value]) => [`header ${name}`, value]);
    for (const [name, value] of [["transaction", record.transaction], ...headers]) {
      fields.append(createElement("dt", name, "name"), createElement("dd", value, "name"));
    }
    details.append(fields, createElement("div", text, "full-data"));
  }, { once: true });
  return details;
}

/** A new record would push an open one out of view, so it waits until that is closed. */
function showHeldRecords() {
  const records = getElement("records");
  const isHolding = records.querySelector("details[open]") !== null;
  getElement("hold-note").hidden = !isHolding || heldRecords.length === 0;
  if (isHolding) return;
  heldRecords.splice(0).forEach((record) => records.prepend(createRecordElement(record)));
  [...records.children].slice(MAX_RECORD_COUNT).filter((element) => !isInUse(element)).forEach((element) => element.remove());
}

function showRecord(record) {
  heldRecords = [...heldRecords, record].slice(-MAX_RECORD_COUNT);
  showHeldRecords();
}

function stopFollow(text, className) {
  const socket = liveSocket;
  liveSocket = null;
  socket?.close();
  getElement("stop").disabled = true;
  showState(text, className);
}

/**
 * Follows a stream, and resumes at the next offset after a lost connection. The credit bounds the
 * page's work, so the view skips to the latest records of a faster stream.
 */
function followStream(stream, from, hasSkipped = false) {
  const socket = openSocket();
  const sendMessage = (message) => socket.send(JSON.stringify({ streams: [stream], ...message }));
  let isEmpty = false;
  let nextOffset = 0;
  let checkedOffset = 0;
  const showFollowing = () => hasSkipped
    ? showState("showing the latest records; the stream is too fast for all", "warning") : showState("following", "good");
  const checkLag = async () => {
    // A view that has used little of its credit is at the tail.
    const mayLag = nextOffset - checkedOffset >= MAX_RECORD_COUNT;
    checkedOffset = nextOffset;
    const [tail] = mayLag ? await fetchLines("v1/stat", { body: { streams: [stream] } }).catch(() => []) : [];
    if (liveSocket !== socket || socket.readyState > WebSocket.OPEN) return;
    if (tail?.next_offset - nextOffset > MAX_LAG_RECORD_COUNT) {
      followStream(stream, `last:${MAX_RECORD_COUNT}`, true);
      socket.close();
    } else {
      if (hasSkipped && !mayLag) showState("following", "good");
      hasSkipped &&= mayLag;
      setTimeout(checkLag, LAG_CHECK_INTERVAL_MS);
    }
  };
  setTimeout(checkLag, LAG_CHECK_INTERVAL_MS);
  liveSocket = socket;
  getElement("stop").disabled = false;

  socket.onopen = () => sendMessage({ type: "follow", from, credit: MAX_RECORD_COUNT });
  socket.onmessage = (message) => {
    let recordCount = 0;
    for (const event of JSON.parse(message.data)) {
      if (event.type === "opened") {
        from = `${event.offset}@${event.history}`;
        isEmpty = event.offset === 0;
        nextOffset = checkedOffset = event.offset;
        if (!isEmpty) showFollowing();
      } else if (event.type === "record") {
        from = event.next_position;
        if (isEmpty) clearMatches();
        isEmpty = false;
        nextOffset = event.offset + 1;
        recordCount++;
        showRecord(event);
        showFollowing();
      } else if (event.type === "caught_up" && isEmpty) {
        showState("no such stream; waiting for its first record", "warning");
        showMatches();
      } else if (event.error && !(event.type === "closed" && event.retryable)) {
        stopFollow(event.message, event.error === "STREAM_CLOSED" ? "muted" : "bad");
      }
    }
    if (recordCount > 0) {
      setTimeout(() => socket.readyState === WebSocket.OPEN && sendMessage({ type: "credit", credit: recordCount }),
        CREDIT_INTERVAL_MS);
    }
  };
  socket.onclose = () => {
    if (liveSocket !== socket) return;
    showState("reconnecting", "bad");
    setTimeout(() => liveSocket === socket && followStream(stream, from), RECONNECT_DELAY_MS);
  };
}

function clearMatches() {
  searchNumber++;
  getElement("matches").replaceChildren();
}

async function showMatches() {
  const number = ++searchNumber;
  const prefix = input.value;
  let elements = [];
  try {
    const streams = prefix ? await fetchLines("v1/streams", { query: { prefix, limit: MAX_MATCH_COUNT + 1 } }) : [];
    elements = streams.slice(0, MAX_MATCH_COUNT).map(({ stream }) => {
      const button = createElement("button", stream);
      button.dataset.stream = stream;
      return button;
    });
    if (prefix && streams.length === 0) elements.push(createElement("span", "No readable stream starts with this.", "note"));
    if (streams.length > MAX_MATCH_COUNT) elements.push(createElement("span", "and more", "note"));
  } catch (error) {
    if (isAborted(error)) return;
    elements = [createElement("span", `The search failed: ${error.message}`, "note bad")];
  }
  if (number === searchNumber && prefix === input.value) getElement("matches").replaceChildren(...elements);
}

function clearView(text) {
  clearTimeout(typingTimer);
  stopFollow(text, "muted");
  getElement("records").replaceChildren();
  heldRecords = [];
  showHeldRecords();
  clearMatches();
}

function startFollow(stream) {
  clearView("connecting");
  followStream(stream, "last:20");
}

export function resetLiveView() {
  clearView("");
  input.value = "";
}

input.oninput = () => {
  clearTimeout(typingTimer);
  typingTimer = setTimeout(showMatches, TYPING_DELAY_MS);
};

getElement("follow-form").onsubmit = (event) => {
  event.preventDefault();
  startFollow(input.value);
};

// The event does not bubble.
getElement("records").addEventListener("toggle", showHeldRecords, { capture: true });

getElement("stop").onclick = () => stopFollow("stopped", "muted");

document.addEventListener("click", (event) => {
  const stream = event.target.dataset?.stream;
  if (stream === undefined) return;
  event.preventDefault();
  // A drag that selects a part of a name also ends with a click.
  const selection = getSelection();
  if (selection.isCollapsed || !selection.containsNode(event.target, true)) {
    input.value = stream;
    startFollow(stream);
    getElement("stop").focus({ preventScroll: true });
    getElement("live-panel").scrollIntoView();
  }
});
