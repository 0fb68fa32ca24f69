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

One variant is left to try: both passes inside `ReadCall`, on one snapshot, whose records a leader serves for a while after a trim. A read by prefix would then have to keep the states of all its pages. Any variant doubles the work, and sends nothing during the first pass, for which nginx allows 60 s.
