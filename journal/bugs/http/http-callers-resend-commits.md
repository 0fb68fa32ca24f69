# HTTP callers that resend by themselves stored a commit twice

An independent tester (a model) found it. One `wget` call stored two copies when its connection broke before the response.

## Cause

Closing each connection after one response [protects only callers that resend on a reused connection](../../decisions/http-resends.md). The docs
merely listed the others.

## Fix

`ResendingCallers` recognizes them by their headers, and the node refuses their transactions unless they have a key. Each caller
made one call without a key to a real node, through a relay that dropped the first response. The table has the stored copies. With
a key, each stored one, before and after.

| Caller | Before | After |
|---|---|---|
| curl | 1 | 1 |
| wget | 2 | 0 |
| `HttpURLConnection` of Java 25 | 2 | 0 |
| OkHttp 4.12, with two addresses for the host | 2 | 0 |
| Chromium, on a page with `preconnect` | 2 | 0 |
| curl on a reused connection to a default nginx | 2 | 0 |

## Tests

`ConnectionReuseTest.callerThatResendsOnANewConnectionNeedsAKey`; `earlier/wget_resend.py`.

## Cost

These callers must now send a key, even if they have turned their resends off.

## Limits and wrong guesses

A library with a changed `User-Agent`, or an HTTP/1.1 proxy that adds no header, looks like any other caller. Only a required key
would cover them, and that would break plain `curl`.
