# Six small bugs of consumer groups

The tester of groups found the first five, and the tester of a user's first week the last.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| GR13 | A dead letter had its handler's changes. | All attempts shared one mutable record, also in Java. | The inbox drops the input after a failure, and reads it again. |
| GR8 | A cancelled Python handler stopped its inbox silently. | It ran in the inbox's task, whose cancellation meant the host's end. | It has a task of its own. |
| GR10 | A host without a right kept its inboxes. | A denied claim was retried for ever, and a watch covers only readable names. | The host checks both rights on the prefix before it joins, and ends at a denied claim. |
| GR12 | The handler ran every 5 s while the dead letter was refused. | Only the dead letter recorded the last failure. | The host remembers it. Storing it would have made a dead letter of an input that only this host's token could not answer. |
| GR14 | A group on a dead-letter stream got nothing. | All of `consumer-groups/` was excluded. | A prefix within it excludes only the group's own streams. |
| US6 | The guide's example called the model for ever. | Each reply was a new input. | The example skips replies and its own receipts. |

**Tests.** `ConsumerGroupTest`, `test_consumer_groups.py`, `group.test.ts`, and each bug's case in `testing/faults`.

**Cost.** A failed attempt takes a new follow and a `STAT`. A host joins up to 2 s later while the prefix's own partition is unavailable.
