# Java handlers that waited for futures deadlocked the client

An independent tester (a model) found it. One client followed 40,000 inboxes, and each handler called `commit(reply).join()`. Exactly 16,384
handlers stayed blocked although their replies were stored, and no timeout fired. The same tester found that one interrupted handler ended
hundreds of other follows.

## Cause

Handlers, completions, timeouts and reads shared one set of workers, limited to 16,384 or to the size of a given executor. A worker also kept
its interrupt flag from one task to the next.

## Fix

If the first queued completion is still queued at the next check, 2 ms later, all completions move to a second dispatcher. It uses the shared
pool and has no limit, because a callback may wait for another future. Reads count as completions. Once handlers block in numbers, one reserve
thread starts, for the case that they exhaust the threads of the process.

A worker clears the interrupt flag before each task, and restores it when it returns to its executor.

| Other option | Why not |
|---|---|
| Always complete futures on a separate pool | `Runnable::run` and the simulator need completions on the loop, and every batch would wake a second thread |
| A future whose `join` completes it | It misses `allOf`, latches and reads |
| Reserve some of the 16,384 workers | It does not help with a bounded executor |

## Tests

`ClientThreadingTest.completesFuturesWhileHandlersOccupyEveryWorker`, `completesFuturesForAHandlerThatOccupiesItsExecutor` and
`ClientFollowTest.passesAnInterruptToNoOtherHandler`; `clients/blocked_handlers_deadlock.py` and `clients/interrupt_ends_other_follows.py`.

## Cost

A single-threaded `handlerExecutor` no longer confines callbacks and the consumers of reads to its thread. `tandem read` relied on that, and now
takes a lock for each record. With a saturated executor a future completes about 4 ms later.
