# Fail-fast waits if the lost majority is silent

**Found by** the tester of the clients' fixes (FG3-4). It is open, and no fix has been tried.

**How it shows.** Two of three nodes are paused, and the third refuses all writes. Python's commits wait up to their whole timeout of 20 s, and TypeScript's up to 10 s. With killed nodes they wait at most 1 s. Java has the same code, and only a fresh `tandem append` was run, which took 7 s.

**Cause,** from reading. A commit fails only at a refusal. After each one the client leaves the only node that answers, and its timeout for the silent nodes doubles. Refusals that are over 10 s apart then count as different outages.

**What to try.** Keep the connection to the refusing node until another node has answered, or fail the waiting commits on the last refusal while no other node has answered since.

**Test.** `clients/fail_fast_waits_for_silent_majority.py`, which is expected to fail.
