# A client's busiest senders fell behind without limit during an overload

**Found by** the design review (a model) as a guess, and confirmed in the simulator. Three nodes were offered three times their capacity. In order of submission, the exchanges of the first second would have waited for 2 s at most, but the slowest were still unfinished after 12 s.

**Cause.** All three clients served their senders in rotation. With thousands of senders waiting, one rotation takes seconds, so a sender that submits more than one turn in that time falls behind for as long as the overload lasts. Its commits then time out, and it stops.

**Fix.** Every other turn goes to the client's oldest unsent transaction. No transaction then waits for much more than twice as long as in one queue, and a light sender still passes a flooding one within twice its earlier time. The slowest of those exchanges now takes 3.4 s.
One queue for all senders was rejected, because a sender that submits a whole buffer would delay every other.

**Cost.** A client with a full window keeps a second queue. Below half of its window, a turn sends all that the sender has, so the Java and Python clients do not use it.

**Tests.** `ClientCommitTest.sharesAFullWindowBetweenTheOldestAndTheOtherSenders`, its twin in Python's `test_commits.py`, and TypeScript's `send-queue.test.ts`.
