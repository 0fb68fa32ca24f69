# A backup that was tested at a former address joined the original

An independent tester (a model) moved one node after a backup, and tested the backup on the free machine and two others. The copy of that node joined
the original, and a `delete` that was given only the copy's addresses deleted the original's records.

**Cause.** Only a new address made a node suspect that it was a copy. This one had its stored address, so it dialed its stored peers.

**Fix.** A node also waits for its join list if that has gained an address that is no member's. Refusing the node at its peers, which know that the disk has left that address,
would also refuse an original that returns after a clone has run in its place.

The first version also made a node wait that restarted before its new incarnation had stored a join list. In seed 6017 that left half of the nodes waiting for ever
(`nodeThatRestartsDuringTheChangeKeepsItsIncarnation`).

**Test.** `ClusterCopyTest.copyAtAnAddressThatTheOriginalHasLeftStaysSeparate`. The script is `testing/faults/operator/copy_at_former_address.py`.

**Cost.** A join list that is edited in that way must lead to the cluster. A disk of data format 4 has no stored list, so its first start is not protected.
