# A read that was cut short looked complete behind nginx

An independent tester (a model) found it. A node was killed during a read through a default nginx. curl exited with 0, and the
body had half of each transaction.

## Cause

nginx speaks HTTP/1.0 to the node, where only the close of the connection ends a body of unknown length. The kernel closes a dead
process's sockets normally.

## Fix

`TruncationGuard` sets `SO_LINGER` to 0 until the last byte has reached the kernel, so every earlier close sends a reset. nginx
then aborts its own response, and curl exits with 18. For relays that turn a reset into a normal close, the guard also withholds
the end of the last line so far.

## Tests

`FollowTest.incompleteHttp10ReadEndsWithAReset`; `edge/read_truncated_behind_nginx.py`.

## Cost

A slow HTTP/1.0 caller can get the reset without the error line.

## Limits and wrong guesses

A final line would break callers that parse each line as a record. `Content-Length` would need the whole snapshot to be read
twice, and chunks are not valid HTTP/1.0. Behind a relay that hides resets, a cut inside the kernel's buffer can still fall on the
end of a line by chance.

## An attempt with `Content-Length`

Commit 655809f8, which the next one reverts, read each HTTP/1.0 request twice. The first pass measured the lines. The second sent them, up to the first one's latest timestamp, and left the response incomplete if its length differed. `edge/read_truncated_behind_nginx.py --strict` passed.

But the second pass is another snapshot. That commit's `edge/http10_read_beside_writes.py` read a stream of 40 MB ten times in each way:

| Read | Failures over HTTP/1.1 | Over HTTP/1.0 |
|---|---|---|
| From `earliest`, with no writer | 0 | 0 |
| From `earliest`, beside an append and a trim about every 100 ms | 0 | 10 |
| From `last:5000`, beside the same | 0 | 0 |

So behind a default nginx, which the reset already protects, a long read of a stream under retention would fail without any fault. That is worse than the remaining bug.

## An attempt with two passes over one snapshot

Commit bc9b6997, which the next one reverts, made both passes inside `ReadCall`, and kept the states of every page for the second. Each row is one run on a saturated machine, with that commit's scripts.

| Check | Result |
|---|---|
| `edge/read_truncated_behind_nginx.py --strict` | It passed: curl exited with 18 in 3 of 3 cut reads. |
| The reads of the table above | None of 60 failed. |
| About 3 GB from `earliest`, beside a trim every second, twice in each way | Over HTTP/1.1 the first byte came within 0.4 s, and the last after 34 and 35 s. With two passes the first came after 27 and 30 s, and the last after 58 and 64 s. |
| 24 GB of JSON behind a default nginx | **504 after 60 s** |

We had expected the trims to break the second pass, and they did not. But every read behind a default nginx took nearly twice as long, and one whose first pass exceeds nginx's timeout can never succeed. By the third row, that is about 6 GB there, and it would be far less from a slow archive. Those callers are safe today, so this too is worse than the bug.

## Why no variant is left

Behind such a relay, only a length in the header tells a whole response from a cut one, because every prefix of whole lines is a valid body. That length depends on every record's bytes, through JSON's escapes, and so no byte can leave before all are read. That holds for a copy on disk as well, which would also need unbounded space. A first pass with a timeout would pass the case, but leave the bug in the long reads, which are the likeliest to be cut.
