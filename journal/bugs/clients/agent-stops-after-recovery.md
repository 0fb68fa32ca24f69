# The example agents stop after a recovery

A review of the code found this in the Java agent. The Python agent had it too.

**How it showed.** After `partition recover`, an agent with a pending reply stopped with `HISTORY_CHANGED`. The test then found a second form: if the
recovery had lost the agent's claim, it reported a successor and ended normally, so that nobody served its inbox.

**Cause.** Only `EXPIRED` counted as a final error with an unknown outcome, and every failed check of `epoch` counted as a successor.

**Fix.** `HISTORY_CHANGED`, from a commit or from the follow, starts a new epoch from the stored position, with a warning. That is what a restarted host would do.
An `epoch` below the agent's own cannot come from a successor, so the agent claims the inbox again.

**Tests.** Both cases of `MixedOutcomeTest.exampleAgentGoesOnAfterARecovery` and of `test_example_goes_on_after_a_recovery` fail without the fix.

**Cost.** None without a recovery.
