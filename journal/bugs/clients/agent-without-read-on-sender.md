# An ended sender stopped an example agent that could not read it

The tester of the clients' fixes found this (FG3-1). It was a regression from ce7ec701, and was never released.

**How it showed.** The token had only `append` on the senders, and one sender was deleted or closed before its reply. The agent failed with `PERMISSION_DENIED` at 3 of 3 starts, and another sender got no reply.

**Cause.** The [check of ended senders](agent-and-ended-senders.md) is a `STAT`, which needs the `read` right, and its failure was final.

**Fix.** Only a successful `STAT` marks a sender as ended. If it is denied, the agent skips just the input whose reply was refused, identified by offset and timestamp. Remembering the sender instead would again lose replies after a restore.

**Tests.** `AgentInputTest.continuesAfterEndedSendersThatItCannotRead`, and `user/agent_without_read_on_sender_stops.py` in both modes.

**What remains.** Without `read`, each input of an ended sender costs one epoch. By reading, that one input is also skipped, with the usual warning, if a restore brings its sender back between the refusal and the commit that skips it.
