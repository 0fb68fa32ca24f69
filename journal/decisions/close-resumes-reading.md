# A closing client reads its socket

## Problem

Seed 7002615 (4fefe1c7) failed the final listing check, because a closing client committed after the final states had been read. The simulator forgot a client when it
called `close`, so it neither waited for that client's calls nor noticed if they never returned. A first attempt to wait for them failed 203 of 7,443 seeds, and was set aside as
a possible mistake of the simulator.

It was a bug of the Java client. With the wait, 19 of 600 seeds failed at 9da1f24e. In those that we traced, the client had called `setReading(false)` before `close`. `close` waits for the results of the
commits, which arrive on the socket, and a closed client ignores `setReading(true)`. So `close` blocked until the last commit timeout, which is an hour in the simulator, and reported
unknown outcomes for transactions that had committed. Other requests end with the last commit, so they waited as well.

The Python client cannot stop reading. The HTTP server stops reading for a slow caller, but ends its clients with `abort`.

## Options

| Option | Result |
|---|---|
| The simulator resumes reading before it closes a client | Hides the bug |
| A closing client accepts `setReading` | `close` blocks its caller, so the application would need a second thread |
| `close` resumes reading | Chosen. It has ended the follows by then, so the client discards their records, and its memory does not grow. |

## Checks

The simulator keeps each client that it has closed. Its calls must return before the final states are read, and it must leak no buffer. `ClientCloseTest` fails without the fix.
