# `partition recover` refuses a survivor that is starting

**Found by** `DataFormatTest.onlySurvivorIsRecoveredAtANewAddress`, which failed once on a busy machine with "nodes [1] are down or starting".

**Cause.** A node that answers, but has not opened its replicas, got the same final error as one that is down.

**Fix.** The error is the retryable `UNAVAILABLE` if every such node has answered. For a node that never finishes its start, the command now fails only at its timeout.

**Test.** `RecoveryTest.recoveryWaitsForASurvivorThatIsStarting` fails with that message without the fix.
