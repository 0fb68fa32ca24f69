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
