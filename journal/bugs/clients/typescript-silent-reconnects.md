# TypeScript stayed silent where Java and Python move or fail

The tester of the clients found that it never learned of added nodes (CL4), retried for ever at a re-created cluster (CL7), and stayed on a node without memory for its follows (CL8). The tester of the manual (US4) found a host that hung after the documented rotation of the CA. The tester of outside systems (OU10) found that Chromium never reconnected after an outage of 20 s with a short `silenceTimeoutMs`.

## Cause

The client was written from the protocol, without these parts of the other two clients. It also took a failed verification for an ordinary close, and read its CA once. Chromium delays a new WebSocket by up to 5 s after failures, and the client aborted each attempt before it began.

## Fix

It accepts `ADDRESSES`, chooses addresses as Python does, and searches for room for its follows as Java does. A final refusal ends the follows and watches once every address has failed since. An untrusted certificate is such a refusal, and `tls.caFile` is read for each connection. An unopened WebSocket gets extra time that doubles with the failures, up to 5 s.

The report also suggested a backoff of seconds for browsers. It was not built, because an outage of 20 s would still reach Chromium's longest delay, which already paces the attempts.

## Tests

`reconnect.test.ts` and `security.test.ts`; the cases `typescript_stranded_after_growth.py`, `typescript_follow_silent_on_new_cluster.py`, `typescript_stays_on_full_gateway.py`, `ca_rotation_strands_typescript.py` and `browser_never_reconnects.py`. `security.test.ts` used to expect `TIMEOUT` for a wrong CA.

## Cost

A first `connect` with a wrong credential now tries every given address before it fails.
