# A handler that blocks its hosts becomes a dead letter

The tester of the groups' fixes found this (FC1), in Python and TypeScript.

**How it showed.** With three hosts, a handler blocked the event loop for 15 s and returned. After five calls its input was a dead letter, although no process had exited.

**Cause.** A blocked host sends no heartbeats, so each call ended in a takeover and raised the level. The takeover after the second isolated attempt came while both of those hosts were still blocked.

**Fix.** During an isolated attempt, a thread with its own client sends heartbeats as a second member, and no host takes that inbox over while they last. Only this option was built.

| Option | Verdict |
|---|---|
| Wait before the dead letter | It only moves the limit to longer blocks, and delays every fatal input's inbox by as much. |
| A host that returns claims the inbox again, and commits the reply that it has | With six hosts, the dead letter comes before the first one returns. |
| Send all heartbeats from a thread | Every host would have two connections, and a blocked host would keep all its inboxes. |
| **A second member during an isolated attempt** | Only those attempts count towards a dead letter. The existing rounds detect the member's death, so they need no new timeout. |

**Tests.** `groups/blocking_handler_becomes_dead_letter.py` now also requires the reply, with three and with seven hosts. `test_isolated_attempt_sends_heartbeats_while_it_blocks_the_loop`, `test_suspect_waits_for_an_owner_with_background_heartbeats`, "sends background heartbeats during an isolated attempt" and `GroupDeadLetterTest.suspectWaitsForAnOwnerWithBackgroundHeartbeats` test the two halves. The two tests of the heartbeats were first run without the thread later, and both fail then.

**Cost.** A host has a second connection during an isolated attempt, which starts later by that connection's first commit. A handler that blocks for ever now keeps its inbox until its host is killed, as one that awaits for ever does.

**What remains.** The handler still blocks four hosts in turn. A pause of the whole process, native code that holds Python's interpreter lock, and a blocked browser look like a death, because nothing of that host runs.
