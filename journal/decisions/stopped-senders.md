# A dropped transaction stops its sender

## The problem

A client cannot keep every timed-out transaction, bound its memory and serve healthy senders. Each earlier fix changed which transactions it drops, and a
tester (a model) then found the next case: 67 of 400 retries stored after a later transaction, the same after a cancelled retry, the same without a key, and
finally a buffer that stayed full because too many were kept. `mustKeepPosition` guessed from the callers' futures whether anyone would notice a drop.

## The decision

Dropping is made safe. The client drops a suffix of a sender's chain, and the sender then accepts only those objects, in order, until `discardFailed`.
A dropped object stores its index, and the sender stores a range of indexes. They are assigned at the drop, from the tail downwards, so a healthy sender has
no state, and a second drop extends the range at its front. A healthy commit pays for two checks that a map is empty.

| Question | Answer | Rejected |
|---|---|---|
| Does a refused new transaction get a position? | No. Its future has failed when the call returns, as with `OVERLOADED`. | With a position, every probe of a stopped sender would have to be repeated or discarded too. |
| What about a Java call that is on its way to the loop during the drop? | Its caller saw no refusal, so it is dropped at the end of the range. | Draining the loop's queue under a lock that callers take. |
| Does a series stop its sender? | No. Its objects are never repeated, so nothing can be reordered. The released example agents and HTTP rely on that. | |
| Is an aborted transaction dropped at its deadline while successors are in flight? | No, it reports an unknown outcome and stays. | A retransmitted successor would name no predecessor, and commit. |
| Which code do the successors get? | That of the cause, such as `DISK_FULL`. | `ABORTED` hides the cause from all but one caller. |

An immediate refusal has a trap. A loop that retries at once never yields in Python, and recurses in Java, while the task that would commit the dropped
object waits. So awaiting a refusal yields once in Python, and Java reports only an object's first refusal synchronously.

## Two more paths

Stating the rule for the checker showed two other ways to be overtaken with no error but `TIMEOUT`. Both were found by reasoning, and have tests.

- A keyed transaction expires after its caller has left, and a retry starts it again. That now counts as a drop. With a caller it stays a final error, because an
  object past its key window can never commit, and would stop its sender for ever.
- A condition fails after the timeout, and the retry passes it later. The retry now reports the stored error first.

## Closing

`close` used to fail unfinished commits, so leaving the client's block stored 0 of 100. It now waits for the calls, and not for the transactions: one that has
timed out could wait as long as an outage lasts. The wait depends only on the event loop, so a handler may close its client, and the loop's own thread does not wait.

## Tests

The checker takes an object's position from its first accepted call, unless a final error or a discard lies between. It used to take the last call, which accepted
every one of these bugs.
With the rule removed, 8 of 40 seeds fail that check. It also found a bug in the first version, at seed 500110 of 189355fa: Java's `discardFailed` took effect
at once, ahead of two earlier retries that were queued for a paused loop, and those then committed in the wrong order. The discard now travels through the same queue.
