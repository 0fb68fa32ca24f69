# The example agent mishandled ended senders and an expired inbox

The tester of the clients found these bugs (CT3-2, CT3-6 and CT3-8).

| How it showed | Cause | Fix |
|---|---|---|
| A restore brought a deleted sender back. Its later inputs moved the position, and got neither a reply nor a log line. | The agent remembered a deleted sender for ever. | It checks that with a `STAT` for each batch, after the batch's receipt, and starts another epoch if the sender accepts records again. It warns of each input without an answer. |
| A sender closed its stream before the reply. The agent failed with `STREAM_CLOSED` at every start. | Only a deleted sender was skipped. | A closed one is treated in the same way. |
| After its inbox had expired, the agent answered nothing, and raised its epoch 296 times in 25 s. | A follow from a missing cursor starts at the start offset, but a condition takes that cursor for 0. | Each epoch reads the inbox, and sets a missing position with a warning. |

Clearing the set at a change of history would not have been enough, because a restore can fall between two epochs, and an expiry reopens a closed stream without one.

**Tests.** `GroupRestoreTest.agentAnswersASenderAgainWhoseDeleteARestoreHasUndone`, `continuesAfterASenderHasClosedItsStream` and `continuesAfterItsInboxHasExpired` in `AgentInputTest`, `user/agent_forgets_restored_sender.py` and `user/agent_loops_after_expiry.py`.

**Cost.** One more round trip for each epoch, and for a batch that has an input of such a sender.
