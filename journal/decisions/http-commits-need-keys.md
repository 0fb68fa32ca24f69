# Every HTTP commit needs an idempotency key

## Problem

Libraries and proxies resend a request by themselves. Release 0.2.0 closed each connection after its response, and refused commits without a key from a
list of `User-Agent` values and proxy headers ([http-resends.md](http-resends.md)). That list was extended twice. `edge/httplib2_resend.py --other-user-agent`
still stored a transaction twice, because the application had set its own `User-Agent`.

A resent request has the same bytes as an intended repeat, so no rule on those bytes can tell them apart.

## Options

| Option | Verdict |
|---|---|
| List the callers that are known not to resend | A proxy that adds no header hides behind any of them. |
| Derive a key from the content and the time | It drops a second, intended commit of equal content. |
| Accept a commit without a key if it has an expected offset | It is stored once, but its resent copy reports `CONDITION_FAILED`, which says that nothing was written. |
| Require a key (chosen) | It breaks callers that sent none, with an error that names the header. |

## What follows

- The list of callers, `Tandem-Keep-Alive` and status 424 are gone. So is the scanner that searched a refused body for a key: a refusal of a whole request is now always `unknown`.
- A preflight allows the headers that an allowed origin asks for. With a fixed list, a page that still sends `Tandem-Keep-Alive` would have stopped working.
- Connections stay open, which had two side effects that the first draft missed. Idle connections could fill the connection limit for 60 s, so a new connection now replaces the
  longest idle one. A caller behind a TCP load balancer would have stayed on a node that is cut off, so an error with a status of 500 or more closes its connection.

## Cost

A caller sends one more header, and the cluster stores one key per commit for the key window. The gain of an open connection was measured [earlier](http-resends.md#cost), and not again.
