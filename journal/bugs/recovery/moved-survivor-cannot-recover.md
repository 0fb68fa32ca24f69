# `partition recover` failed for a survivor at a new address

**Found by** a fault case that could no longer be staged, `lost_nodes_keep_serving.py --move-before-recovery`. The command timed out with the advice to add
`--accept-data-loss`, which it had.

**Cause.** Our [fix for the dry run](../commands/recover-dry-run.md) made a request without that flag leave a waiting node unchanged. The command line always asks for the plan
first, without the flag. The fix's test had called the server directly.

**Fix.** The request for the plan says that a recovery follows. There is no cost.

**Test.** `DataFormatTest.onlySurvivorIsRecoveredAtANewAddress` runs the real command.
