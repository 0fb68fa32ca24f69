# The example agent ran out of memory on a backlog

The tester of the clients found this (CT4-2).

**How it showed.** With 1,000 waiting inputs, answers of 500 KB and a heap of 256 MB, the agent got an `OutOfMemoryError`, and answered nothing more.

**Cause.** It limited only the number of pending replies, to 1,024, and computed each answer before it waited for the submission buffer.

**Fix.** It requests no input while the pending inputs and answers have 16 MiB. Below that, it requests as many as fit at the size of its largest reply, and at least 16. If larger replies then reach 32 MiB, it ignores the further inputs, and starts another epoch once the pending replies have committed.

| Option | Verdict |
|---|---|
| Request one input at a time | A follow's demand is its credit, so each input would take a round trip. |
| Request at most 16 inputs | This was the first fix (3c75f9e8). Its tester found (FG5-3) that small inputs fell from about 14,000 a second to 4,700 on loopback, and from about 6,000 to 900 at a round trip of 10 ms. |
| Queue the inputs, and compute their answers later | 1,024 large inputs would still exceed the heap. |

**Tests.** `computesOnlyTheAnswersThatFitItsMemory` and `largeAnswersAfterSmallOnesStartAnotherEpoch` in `AgentInputTest`, and `groups/agent_exceeds_heap.py`. That case allows 30 s. Beside three other cases on an overloaded machine it failed once, with 637 replies and no `OutOfMemoryError`. Alone it made steady progress, and took about 20 s. No test covers the rate.

**Cost.** It is not known. At a round trip of 10 ms on an overloaded machine, two runs gave 1,036 and 1,952 small replies a second, and two without any bound gave 1,837 and 2,214.
