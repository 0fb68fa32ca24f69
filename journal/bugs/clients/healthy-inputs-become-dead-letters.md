# Healthy inputs become dead letters

The tester of groups found this (GR2, GR3, GR5, GR6 and GR7), and the tester of leads (LD4). KN11 was known, and the design review added a permit that expired during the deciding attempt, and a failed release.

| How it showed | Cause | Fix |
|---|---|---|
| 20 of 20 inputs were dead letters after an outage of the partition that their handlers read. | Every exception of a handler was a failure. | One that is a retryable error of a client, or has one as its cause, is none. |
| An input was blamed for another's crashes, for four orderly closes, or for a host's exhausted heap. | Every takeover counted as a death during the input. | Only a death during an [isolated attempt](../../decisions/group-suspects.md) counts. A host also releases its busy inboxes when it ends. |
| After a skip, the next input was a dead letter without an attempt. | The counts did not name their offset. | `G/counted` names it. |
| After one fatal input, 36 of 200 others were answered in 90 s. | All inputs with three takeovers ran one at a time. | An eighth of a level's suspects run at once. |

**Tests.** `GroupDeadLetterTest`, tests in Python and TypeScript, and the cases in `testing/faults/groups`.

**Cost.** A fatal input kills at least five hosts instead of four. An isolated attempt delays its host's other inboxes. A handler that always gets a retryable error is called for ever, with a warning each time.
