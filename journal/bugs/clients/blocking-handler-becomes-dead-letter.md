# A handler that blocks its hosts becomes a dead letter (open)

The tester of the groups' fixes found this (FC1), in Python and TypeScript.

**How it showed.** With three hosts, a handler blocked the event loop for 15 s and returned. After five calls its input was a dead letter, although no process had exited.

**Cause, from reading.** A blocked host sends no heartbeats, so each call ends in a takeover and raises the level. The takeover after the second isolated attempt comes while both of those hosts are still blocked, so neither has taken its count back. Long pauses of Java hosts should do the same, which was not run.

**Why it is open.** Until a host returns, its pause looks like a death. We considered these changes, and built none:

- A wait before the dead letter only moves the limit to longer blocks, and delays every fatal input's inbox by as much.
- A host that returns could take back its level at every level. With enough hosts, five takeovers still come before the first one returns.
- Neither gives the input a reply, because each host has lost the inbox when its handler returns. That needs heartbeats that do not depend on the event loop, from a thread or a worker with its own connection.

**Test.** `groups/blocking_handler_becomes_dead_letter.py` is expected to fail. The guide states the limit.
