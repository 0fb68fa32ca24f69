# Neither side of a fork could be chosen while a node was down

**Found by** an independent tester (a model), on real processes.

**How it showed.** The log had forked between B, and C with the reverted machine A. The operator shut A down. `trust-disk` then refused both sides,
each time with the advice to choose the other. `partition recover --lost` was the only command left, and it kept C's more recent log. An operator who
meant to keep B's side lost 100 of its 100 acknowledged records, in both runs. With A running, none was lost.

**Cause.** `DiskTrust` refuses a side whose members have been replaced since, because that side could never elect a leader. It took every member without
a report for such a member, including a host that was only down.

**Fix.** A host that does not answer no longer prevents the choice. The chosen log gets an entry of a new history, so it wins the election when that host
returns, and `recover` restarts from it otherwise. There is no cost.

**Tests.** `LogForkTest.sideIsSelectedWhileTheRevertedMachineIsDown`, and `testing/faults/seeds/fork_choice.py absent`.
