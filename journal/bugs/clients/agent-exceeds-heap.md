# The example agent ran out of memory on a backlog

The tester of the clients found this (CT4-2).

**How it showed.** With 1,000 waiting inputs, answers of 500 KB and a heap of 256 MB, the agent got an `OutOfMemoryError`, and answered nothing more.

**Cause.** It limited only the number of pending replies, to 1,024, and computed each answer before it waited for the submission buffer.

**Fix.** It requests no input while the pending inputs and answers have 16 MiB, and at most 16 whose sizes it does not know yet.

| Option | Verdict |
|---|---|
| Request one input at a time | A follow's demand is its credit, so each input would take a round trip. |
| Queue the inputs, and compute their answers later | 1,024 large inputs would still exceed the heap. |

**Tests.** `AgentInputTest.computesOnlyTheAnswersThatFitItsMemory`, and `groups/agent_exceeds_heap.py`.

**Cost.** One agent receives at most 16 inputs per round trip to its gateway. That follows from the rule, and was not measured.
