# `trust-disk --all` reported a restart that had not happened

**Found by** an independent tester (a model), in `testing/faults/storage/trust_disk_reports_restart.py`.

**Symptom.** One follower was halted, the other had a new disk, and all nodes had restarted. The command failed with "a node has restarted", and left the partition without a leader.

**Cause.** The command repeats until no replica needs a step, and names the starts for which the operator has vouched. It named only the nodes that had a step at first.
A node that needed one after those steps therefore looked restarted.

**Fix.** It names the start of every selected node that reports. A node that starts later is still refused. Adding starts in each repeat would let a delayed copy of the command vouch for them.

**Test.** `InconsistentReplicaTest.trustDiskContinuesWithANodeThatHadNoStepAtFirst`.

**What remains.** The partition serves after one command. The node with the new disk can then halt at the [inconsistent leader's](inconsistent-replica-stops-node.md) entry too, and `status` advises the command again.

**Cost.** The repeated command has about 19 bytes for each node.
