# The example agent left the inputs of a closed inbox unanswered

The tester of the clients found this (CT4-1).

**How it showed.** An inbox had 100 inputs, and was then closed. A program that ends at `whenFenced()` had written 0, 1 and 2 replies after three starts. With an open client and one closed sender, 10 of 99 inputs were answered.

**Cause.** `onClosed` reached `onError`, which ended the agent while up to 1,024 replies were pending. It then also ignored their failures.

**Fix.** At `onClosed` the agent waits for the results of its replies. If one fails, the next epoch reads the rest of the inbox again.

**Tests.** `AgentInputTest.answersAClosedInboxBeforeItEnds`, and `groups/agent_skips_closed_inbox.py` in both modes.
