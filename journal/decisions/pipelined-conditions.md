# Pipelined conditions, final failures and contended cursors

## The problem

In release 0.1.0, a sender that offered 20,000 exchanges a second committed 862 if 1% of its receivers were deleted, because each
failure aborted all its successors. The example agent answered 74 inputs a second, because a condition drained the pipeline.
Among 64 clients that competed for one offset, one took over half of the wins.

The figures below are single runs of `tandem bench sender`, with three nodes and the load on 7 shared cores. They show which mechanism
works, and are not results for `docs/reference/performance.md`. With both changes, `failures` committed 19,822/s and `agent` 20,024/s of the 20,000 offered.

## What the client holds back

The coordinator sees a sender's transactions in order, so a condition on the sender's stream goes out at once. Another partition
does not, so a condition there waits for the sender's changes to that stream. The model counts any use of a stream as a change.
The clients count only appends and sets, so plain checks of another stream's cursor are pipelined too.

## Replies after a timeout

A reply sets `position` without checking it, so none may be sent after the client has given up an earlier one.

| Option | Verdict |
|---|---|
| Fail all queued transactions of the sender | The application can submit one more before it sees the error, and that one skips an input. |
| No timeout for replies | An id can still expire, and the submission buffer can still be full. |
| `TransactionSeries`, an object that stays stopped | Chosen. |

An unresolved successor must not be retransmitted either: it would no longer name the abandoned predecessor, and would commit.

The simulator runs the example agent, and found three mistakes.

- A full buffer also cancelled the earlier replies that had not reached the client's loop, so a host with a small buffer never committed one.
- An expired claim ended the agent. It now claims again.
- The agent restarted at each full buffer. If a buffer's worth of consecutive inputs came from deleted streams, `position` never moved. It now waits for space.

## Sharing a contended value

The new protocol made contention worse: a winner learns the new value in one round, and a loser in two.

| Mechanism, with 64 clients for 5 s | Wins per second | Wins per client: least, median, most |
|---|---|---|
| None | 216 | 0, 0, 1,078 |
| The last winner yields after another client's conflict | 141 | 0, 0, 701 |
| Each winner yields until every loser has won (chosen) | 71 and 78 | 5, 6, 7 |

The second row was a wrong guess. In the simulator it raised the smallest of 16 shares from 0.2% to 2%, but on real nodes it changed nothing. The
likely reason is that losers there got failed conditions and not conflicts, so the third row counts both. Fairness costs throughput, because
each turn needs a failure that reports the value and then a commit. The rate is about that of release 0.1.0, 75 to 87 a second.
