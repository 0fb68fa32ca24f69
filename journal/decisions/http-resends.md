# HTTP libraries that resend a commit

Superseded by [http-commits-need-keys.md](http-commits-need-keys.md).

## Problem

libcurl resends any request whose reused connection closes before a response. After a node's crash, a commit without an idempotency key is then
stored twice. The audit's fault `kill-under-curl` showed 26 duplicates in three kills. The first reaction was only a note in the docs.

## What real clients do

Each client, with its defaults, sent two `POST` requests to a mock server, which read the second and closed the connection. The table has the number of copies that arrived.

| Client | Reused connection | After `100 Continue` | After the bytes `HTTP/1.1 ` | New connection | Interim response before a normal one |
|---|---|---|---|---|---|
| curl 7.88 | 2 | 1 | 2 | 1 | Works |
| Chromium 156 | 2 | 1, reported as status 200 | 1, reported as status 200 | 1 | Works |
| OkHttp 4.12 | 2 | 2 | 2 | 1 | Works |
| `fetch` of Node.js 20 | 1 | 1 | 1 | 1 | Fails on 100 |
| urllib3 2.7 | 1 | 1 | 1 | 1 | Takes 103 as the result |
| Go 1.26, Apache HttpClient 4.5 and 5.3, `HttpClient` of Java 17 | 1 | 1 | 1 | 1 | Works |
| `HttpURLConnection` of Java 17 | 2 | 2 | 1 | 2 | Hangs on 103 |
| wget | 2 | 2 | 2 | 2 | Sends one copy |

## Options

| Option | Verdict |
|---|---|
| An interim response before the commit | This was the expected fix, and it is wrong. No status suits both Node.js and urllib3, OkHttp ignores it, and a crash can lose its packet. |
| Redirect to a URL with a generated key | It would cover every resend, but curl follows no redirect by default. |
| Derive a key from the content | Two equal commits may both be intended. |
| Keep the connection only after a commit with a key | A caller that sends both kinds would get a duplicate or a new error. |
| Keep it for the `User-Agent` values that never resend | Safety would depend on a list of library versions. |
| Close after every response, unless the caller promises keys (chosen) | It is ordinary HTTP, so every client above keeps working. |

With the last, `kill-under-curl` had no duplicate. The docs list the callers that can still resend. Their rows on OkHttp with several
addresses, on connections that a browser opens in advance, and on proxies were not staged.

## Cost

curl repeated one keyed commit 3,000 times over 8 connections, on a shared machine. These are the HTTP threads' CPU microseconds per request, in three alternating rounds. The first includes the warm-up.

| | `Tandem-Keep-Alive: true` | A connection per request |
|---|---|---|
| HTTP | 513, 133, 116 | 393, 230, 176 |
| HTTPS | 623, 123, 140 | 1,323, 1,010, 883 |

A caller without the header also waits one more round trip, or two with TLS.
