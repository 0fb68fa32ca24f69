# Votes erased the evidence of an inconsistent restore

**Found by** an independent tester (a model). Five nodes were restored from different times. One partition was paused while another started, and clients kept
submitting exchanges between the two. The cluster ended `healthy` with about 50 half transactions, in 4 of 4 runs.

**Cause.** Our fix for [the wait after a power loss](reboot-waits-for-unavailable-partitions.md) lets a leader vote before it has compared its timeline. A partition kept
one dependency on each peer, so a vote from the new timeline replaced the dependency on the lost entry. I had assumed that the query always precedes the first vote.

**Fix.** A dependency says whether its timeline is verified. Unless both partitions are verified, the replaced dependency is kept beside the new one, and the comparison checks both.

Holding back votes for the partitions that are not compared yet was rejected, because a third coordinator or a watermark also passes dependencies on. Always keeping the
previous dependency would double their memory after every reboot.

**A second fault in the same order of timelines.** After a restore to before two reboots, a peer depended on a timeline with a higher number than the recovered one, so the
conflict returned at every reboot. A recovery now advances the number by 64. If more reboots than that were lost, the recovery must be repeated.

**Tests.** `DependenciesTest`, `RestoreTest.recoveredConflictDoesNotReturnAfterAReboot`, and the scripts `restore_conflict_erased.py` and `recovered_conflict_returns.py` in
`testing/faults/operator/`. Two attempts to stage the first race in the simulator failed, because the query always won.

**Cost.** One byte per dependency, in votes and in the log.
