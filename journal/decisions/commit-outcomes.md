# What an error says about a commit

## Problem

An audit of release 0.1.0 repeated HTTP writes whenever the answer said `"retryable":true`. Six
graceful restarts stored 60 of 5,449 writes twice. There were four causes:

- `retryable` depended only on the error code, and the status was 503 or 504 also for an unknown outcome.
- A stop began with GOAWAY. A native client then resolves its commits at another node, but the client
  behind HTTP is pinned, so each of its commits in flight became unknown.
- A request that was refused before submission was `failed`, although its key might have committed.
- Ctrl-C ended `tandem commit` with up to 16,384 lines sent and not reported.

## The status of an unknown outcome without a key

`curl --retry` repeats 408, 429, 500, 502, 503 and 504 (`docs/cmdline-opts/retry.md` in its source).
Apache HttpClient 5 repeats 429 and 503, for any method (`DefaultHttpRequestRetryStrategy`).

| Option | Assessment |
|---|---|
| Another 5xx status | A proxy or a library may be set to repeat the whole class |
| 202 | A caller that checks for 2xx takes it as an acknowledgement |
| 409 | It already means that a condition failed and nothing was written |
| Close the connection | The caller learns no cause, and may take it for a stale connection |
| 424 | Neither client repeats it, and it had no meaning here. Chosen. |

The libraries' `isRetryable()` and `is_retryable` stay true after such a timeout. Their retry is the
same `Transaction` object, which cannot commit twice, and released programs loop on that flag.

## The stop

HTTP commits now finish before the node starts to stop, and new ones are refused as `failed`.
Letting the HTTP client move to another node was rejected, since it would need a network connection
with the caller's token, and cannot help a cluster of one node. The same six restarts then stored
none of 8,705 writes twice, with 226 refusals (one run).

The commits get half of `stop-timeout`. With all of it, one commit to an unavailable partition
would prevent the handover of all other partitions. The fixed limits of 3 s on the handover and 5 s
on the whole stop, which had made any larger `stop-timeout` ineffective, are gone.

## Refusals and keys

Most refusals precede the body, which may hold the key. Calling them all unknown would have told
callers without a key that they must not retry. Buffering the body is impossible when the refusal is
for lack of memory. So the body, which had to be read and dropped anyway, is scanned for a key in
constant memory, and the response waits for its end.

A malformed transaction stays `failed` even with a key, because no copy of it can have committed.
`PERMISSION_DENIED` does not, in any client: the earlier copy may have had another token.

## Cursors in JSON

JavaScript read the cursor 1799398951123456789 as 1799398951123456800. Writing every cursor as a string
would have broken every script, so only values beyond 2^53 - 1 are strings. Large numbers are still
accepted as input, since Python and Java write them exactly.
