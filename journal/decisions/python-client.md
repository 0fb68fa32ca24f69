# Python client: the same guarantees on one slow thread

## Problem

One process has to run 6,250 agents at 5,000 exchanges a second while it follows 40,000 streams. That
leaves 200 µs of one interpreter for a commit, its result, two records and the application.

## Structure

These were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| A client of the HTTP interface | JSON and base64 for every record, and a second set of retry rules. |
| A native extension | Needs a compiler or a wheel per platform, and the estimate fitted without it. |
| `asyncio` streams, with a task per follow | A coroutine switch per frame, and 40,000 tasks. |
| `asyncio.Protocol`, with the Java client's state machines | One write per loop iteration, and no task of its own except to dial. |

`commit` is a plain function that returns a future. As a coroutine it would start when it is first
awaited, and the order of a sender's transactions would depend on the scheduler.

An idempotency key is bound to a transaction's bytes. The Java client sorts headers by UTF-8 bytes but
cursors by UTF-16 code units, which differ for characters beyond U+FFFF. Python's natural order would
have turned such a retry from the other language into `KEY_MISMATCH`. The shared vectors now pin both.

A credential goes without TLS only to loopback, unless `allow_plaintext_credential` is set. The check
also covers learned addresses.

## Stalls are judged per consumer

The Java client judges each follow. Here one task consumes a whole set, so a stream that waits for its
turn would look stalled. The unit is therefore the iterator: a stalled one loses its waiting records, and
a slow set keeps those that it can take in about 40 ms. A client's only consumer is never rewound, since
it delays nobody. Under overload the client still rewinds: 122 to 1,069 times in the runs with kills
below, the final read included.

## Measurements

`benchmarks/agent_load.py` offers 5,500 exchanges a second and kills the gateway and then another node.
Three nodes and the client had 12 CPUs of a 32-core machine, shared with builds and other clusters at a
load average of 20 to 45. The client did not have a CPU to itself, so the latencies show that contention.
CPU includes the load generator and the checker. Each row is one run, and none had a violation.

| Version | Committed per second | CPU per exchange | Delivery p50, p99 |
|---|---|---|---|
| First version, 45 s | 4,675 | 177 µs | 6.7 s, 33 s |
| The sender yields after 20 ms of arrivals, 45 s | 5,240 | 179 µs | 1.6 s, 3.6 s |
| Also `gc.freeze()` and a threshold of 50,000, 30 s | 5,501 | 140 µs | 0.15 s, 1.8 s |

The first version's sender, once behind, submitted until the buffer was full without letting the loop
read a result. The expected hot spot was varint decoding, and that guess was wrong: in a profile, varints
took under 5% and no function of the client over 4%, while the garbage collector took 3.8 s of about 12.
A library must not change the collector, so the manual recommends the two calls.

One more run hit a 170 s timeout and gave no report. Its cluster held all 494,016 records, and reading
them ran at 5,500 records a second with the client 15% busy, so the final read probably used up the time.
A later run, at a load average of 100, was stopped after 190 s in its final read, also without a report.
Those records are cold and scattered over the log; that rate is not solved here.

Not measured: the highest rate, a quiet machine, TLS under load, and uvloop.

## Do the tests notice a broken rule?

| Removed rule | Failing seeds of 16 in `test_retry_order.py` |
|---|---|
| A retransmission names an aborted predecessor | 8 (none of the first 4, which was the original count) |
| Only a first transmission's refusal retires a sequence | 13 |
| Renumbering waits for unresolved successors | 13 |

These tests use real sockets and timers, so a seed does not replay exactly. Without the stall check, the
test with stalled follows times out.
