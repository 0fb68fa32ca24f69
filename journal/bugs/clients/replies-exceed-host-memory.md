# A host's memory grew with its replies

The tester of the groups' fixes found this (FC3). A host of release 0.3.0 has it too.

**How it showed.** 600 inboxes each held one small input, whose handler returned 500 KB at once. A Java host with a heap of 256 MB exited with `OutOfMemoryError`.

**Cause.** Only inputs were charged, and a host's commits do not wait for room in the submission buffer.

**Fix.** Replies have budgets like those of the inputs. A reply that does not fit is dropped, and the next attempt reserves its size before it calls the handler. The charge must follow the handler's return at once: on the handler's thread in Java, and in its task in Python. TypeScript starts handlers one microtask apart, because they would otherwise all return before the first is charged.

A reply's size is known only after its handler, so a host can bound it only by running few handlers, or by dropping replies. Only the last option was built.

| Option | Verdict |
|---|---|
| Start no handler while the budget is full | It does not bound the handlers that have started together. Replies that wait for an outage would stop all inboxes. |
| Also limit the handlers that start in 250 ms | A limit that is safe for replies of 4 MB starts about 32 slow handlers a second, and they can still return together. |
| Reserve the size of the inbox's last reply | The first inputs are the burst. Slow handlers would hold the budget, and limit each other for good. |
| **Drop a reply that does not fit, and reserve for its second attempt** | The bound is exact. First replies may use a further quarter of the budget, so slow second attempts cannot make the host drop all replies. |

| Host | Peak before | Peak after | Calls for 600 inputs |
|---|---|---|---|
| Java, with a heap of 256 MB | Exit | 345 MB for the process | 1,113 |
| Python | 315 MB | 77 MB | 1,101 |
| TypeScript | 418 MB | 194 MB | 1,115 |

Each figure is one run.

**Tests.** `GroupDeadLetterTest.repliesBeyondTheMemoryAreComputedOnceMore`, its counterparts in Python and TypeScript, and `groups/replies_exceed_host_memory.py` in three languages.

**Cost.** While over 40 MiB of replies of one size class wait for their commits, a handler can run twice without any fault. Replies that wait for an outage hold the budget for 5 s, and can so [delay the others](stalled-replies-delay-healthy-replies.md) of their class. Second attempts that hang with 32 MiB stop the other second attempts, with a warning.
