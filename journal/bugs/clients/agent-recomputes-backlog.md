# The example agent computed its backlog again for each closed sender

The tester of the clients' fixes found this (FG3-6).

**How it showed.** A backlog had 400 inputs of different senders, of which 200 were closed. The responder was called 40,135 times. The replies were correct.

**Cause.** Each refused reply ends the epoch, which discarded up to 1,024 computed answers.

**Fix.** The agent keeps each answer until its reply commits, and a later epoch reuses it if the input has the same offset and timestamp. The same backlog takes 400 calls. A `STAT` of all pending senders was not tried, because it needs the [`read` right](agent-without-read-on-sender.md).

**Tests.** `AgentInputTest.computesEachAnswerOnceDespiteClosedSenders`, and `user/agent_repeats_backlog_per_closed_sender.py`.

**Cost.** The text of each pending answer stays in memory beside its transaction. Each ended sender still costs one epoch, which submits the pending replies again.
