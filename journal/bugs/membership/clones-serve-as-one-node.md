# Clones of one machine each served as the whole cluster

An independent tester (a model) cloned three machines from a template on which the server had run once. After `init`, all were
node 1, and each acknowledged its own record at offset 0.

**Cause.** The disk id was drawn at the first start, and a member gave the node id to any caller with that disk id.

**Fix.** A disk that belongs to no cluster draws a new id when it starts at another address, so the clones form one cluster of three. A member
also gives a node id only to the recorded address. A new id at every start would be simpler, but a node that crashes just after `init` would
then come back as a replaced disk.

The clones of an initialized single node had a similar race: each was a majority by itself, and ignored the other while that was still waiting. A waiting node
now creates no incarnation while its join list leads to another process with its id.

**Tests.** `ClusterCopyTest.clonesOfADiskWithoutAClusterBecomeDifferentNodes` and `clonesOfAnOnlyMemberWithOneJoinListDoNotBothServe`. The script is
`testing/faults/operator/cloned_empty_disk.py`.

**Cost.** One more synced write at the first start. A node that changes its address between `init` and storing its id joins as a new member,
and the unused id must be removed.
