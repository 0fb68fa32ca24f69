// Calls to the node that serves the page. The token stays in this module's memory.

let token = "";
let tokenScope = new AbortController();

export const hasToken = () => token !== "";

/** Aborts the requests of the previous token, so that none of their results reaches the page. */
export function setToken(newToken) {
  token = newToken;
  tokenScope.abort();
  tokenScope = new AbortController();
}

export const isAborted = (error) => error.name === "AbortError";

/** A header value has one character for each byte, and the node decodes those as UTF-8. */
const encodeToken = () => String.fromCharCode(...new TextEncoder().encode(token));

/** Returns the body of the response. An error response throws, with its `status`. */
export async function fetchText(path, { query = {}, body, timeoutMs = 15_000 } = {}) {
  const response = await fetch(`${path}?${new URLSearchParams(query)}`, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers: token ? { Authorization: `Bearer ${encodeToken()}` } : {},
    signal: AbortSignal.any([tokenScope.signal, AbortSignal.timeout(timeoutMs)]),
  });
  const text = await response.text();
  if (!response.ok) {
    const isJson = response.headers.get("Content-Type") === "application/json";
    const message = (isJson && JSON.parse(text).message) || `HTTP status ${response.status}`;
    throw Object.assign(new Error(message), { status: response.status });
  }
  return text;
}

/** Like `fetchText`, but returns the decoded JSON lines. */
export async function fetchLines(path, options) {
  const text = await fetchText(path, options);
  return text.split("\n").filter((line) => line !== "").map((line) => JSON.parse(line));
}

export function openSocket() {
  const base64Url = btoa(encodeToken()).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
  const url = new URL("v1/websocket", location.href).href.replace(/^http/, "ws");
  return new WebSocket(url, token ? ["tandem.v1", `tandem.token.${base64Url}`] : "tandem.v1");
}
