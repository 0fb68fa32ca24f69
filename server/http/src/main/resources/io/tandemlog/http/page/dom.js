// Formatting and DOM updates. Names and records are untrusted, so they reach the page only as text nodes.

const INTEGER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const SHORT_FORMAT = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 2 });

export const getElement = (id) => document.getElementById(id);
export const formatCount = (value) => INTEGER_FORMAT.format(value);
export const formatCountOf = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatRate = (value) => (value < 10 ? SHORT_FORMAT : INTEGER_FORMAT).format(value);
export const formatTime = (timeMs) => new Date(timeMs).toLocaleTimeString("en-GB");

export function formatLatency(micros) {
  if (micros == null) return "–";
  return micros < 1e6 ? `${formatRate(micros / 1e3)} ms` : `${formatRate(micros / 1e6)} s`;
}

export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${unit}`;
}

/** Leaves an unchanged text node in the document, because its replacement would end a selection. */
export function setText(element, text, className = element.className) {
  if (element.textContent !== String(text)) element.textContent = text;
  element.className = className;
  return element;
}

export const createElement = (tag, text = "", className = "") => setText(document.createElement(tag), text, className);

/** Makes the children of `parent` one `tag` element for each of `items`, and returns them. */
export function resizeChildren(parent, tag, items) {
  while (parent.children.length > items.length) parent.lastElementChild.remove();
  while (parent.children.length < items.length) parent.append(createElement(tag));
  return [...parent.children];
}

/** Returns whether `element` contains selected text or the keyboard focus. */
export function isInUse(element) {
  const selection = getSelection();
  return element.contains(document.activeElement) || (!selection.isCollapsed && selection.containsNode(element, true));
}

/** A cell is a text, or `{ text, className }` with an optional `href`, `stream` or `fraction`. */
function updateCell(element, cell) {
  const { text = "", className = "", href, stream, fraction } = typeof cell === "object" ? cell : { text: cell };
  const tag = fraction !== undefined ? "progress" : href || stream ? "a" : "bdi";
  if (element.firstChild?.localName !== tag) element.replaceChildren(createElement(tag));
  const content = setText(element.firstChild, text);
  element.className = className;
  if (tag === "a") Object.assign(content, { href: href ?? "#live-panel", draggable: false });
  if (stream) content.dataset.stream = stream;
  if (tag === "progress") content.value = fraction;
}

/**
 * Shows `rows`, each an array of a unique key and its cells. While the table is in use its rows keep
 * their order, and new ones go to its end.
 */
export function updateTable(id, rows) {
  const body = getElement(id);
  const cellsByKey = new Map(rows.map(([key, ...cells]) => [String(key), cells]));
  if (!body.hasChildNodes() || !isInUse(body)) {
    const elementsByKey = new Map([...body.children].map((row) => [row.dataset.key, row]));
    [...cellsByKey.keys()].forEach((key, index) => {
      const row = elementsByKey.get(key) ?? createElement("tr");
      row.dataset.key = key;
      if (body.children[index] !== row) body.insertBefore(row, body.children[index] ?? null);
    });
    resizeChildren(body, "tr", rows);
  } else {
    // The removal of an earlier row would move the one that is in use.
    const laterRows = [...body.children].slice([...body.children].findLastIndex(isInUse) + 1);
    laterRows.filter((row) => !cellsByKey.has(row.dataset.key)).forEach((row) => row.remove());
    const shownKeys = new Set([...body.children].map((row) => row.dataset.key));
    for (const key of cellsByKey.keys()) {
      if (!shownKeys.has(key)) body.appendChild(createElement("tr")).dataset.key = key;
    }
  }
  for (const row of body.children) {
    const cells = cellsByKey.get(row.dataset.key);
    row.className = cells ? "" : "obsolete";
    if (cells) resizeChildren(row, "td", cells).forEach((element, index) => updateCell(element, cells[index]));
  }
}

export const createNumberCell = (text, className = "") => ({ text, className: `number ${className}` });
