# Python: forks, other threads, and functions that require a coroutine

## Problem

Three common uses of release 0.1.0 gave wrong answers.

| Use | Result |
|---|---|
| Connect, fork three workers, and commit in each | Three acknowledgements and one record. Each copy had the same identity and next sequence, so the cluster took two commits for retries. |
| Commit from another thread's event loop | `RuntimeError` at the `await`, and the record was written |
| `asyncio.create_task(client.commit(...))` | `TypeError`, and the record was written |

## Forks and threads

Every operation now checks its caller before it changes any state, and raises `RuntimeError`.

A check of the caller is not enough after a fork, because a child that runs the inherited loop would
send the parent's pending commits and consume its results. A new identity in the child was rejected,
since those pending commits would then be written twice. Closing the transport in the child was
rejected too: it unregisters the socket from an epoll instance that the parent shares. So a fork hook
replaces the child's descriptor with an unconnected socket, and the client closes before its next
flush. Inherited commits are unknown there, also the unsent ones, because the parent still sends them.

## `create_task`

| Option | Assessment |
|---|---|
| Make `commit` a coroutine function | Every asyncio function then works or writes nothing. But released programs that do not await each commit would stop writing, with only a warning. |
| Withdraw a commit whose future is dropped | The same loss |
| A future that also implements the coroutine protocol | `create_task` works. But `asyncio.wait` refuses coroutines, so it would raise `TypeError` and write. |
| The same, and the future stops being a coroutine when it is hashed | `asyncio.wait` builds a set before its check, and `create_task` hashes nothing, so both work. Chosen. |

The choice depends on the order of two statements in `asyncio.wait`, which
`test_every_asyncio_function_accepts_a_commit` pins. One case remains: a future that was put into a
set or used as a key is a plain future, and `create_task` refuses it afterwards.

Creating, completing and awaiting a future took 5.5 to 6.3 µs before, and 5.7 to 7.9 µs with the
check and the subclass (three alternating runs on a shared machine). An exchange costs 162 µs.
