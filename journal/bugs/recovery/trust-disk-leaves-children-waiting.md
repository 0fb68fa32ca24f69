# `trust-disk` left the children of a split waiting

**Found by** the tester of recoveries, a model (RC10).

**Symptom.** The command succeeded, and both children still waited for the absent node.

**Cause.** It ended once the parent had proof. The parent then applied its split, and its children inherit no proof from after that.

**Fix.** The command goes on while the parent of a pending split has a majority with proof and no serving leader.

**Tests.** `SplitDamageTest.oneTrustDiskCoversTheChildrenOfASealedParent` and `recovery/trust_disk_leaves_children_waiting.py`.

**Cost.** None.
