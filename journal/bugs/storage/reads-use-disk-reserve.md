# Reads used up the disk reserve

An independent tester (a model) found it. With nearly full disks and no writer, 24 readers of two streams each used about 160 KiB/s,
until all three nodes exited.

## Cause

A snapshot logs an empty entry if its timestamp is above a partition's ceiling. Sealing that entry raised the partition's clock to
cluster time, so the next snapshot was above the other partition's ceiling, and so on for ever. Nothing kept such entries out of the reserve.

Three other requests logged without freeing anything: a trim or delete that changes nothing, a client's `FINISHED`, and a transaction
that a full partition refused while its coordinator reported another reason. The gateway then never learned of the full disk, so each repeat cost a fence.

## Fix

An entry without rows no longer raises the clock. A partition with a nearly full disk logs nothing for a snapshot. The gateway
instead asks it, after all states are collected, whether the same term still lasts. If so, each transaction in those states was prepared by a leader
whose proposals the second phase had covered. Otherwise the gateway takes a new snapshot.

The leader confirms only once cluster time is 100 ms past the timestamp. Sessions carry that time through the voters to the next leader, which therefore proposes
above the timestamp. If those nodes restart with clocks that are behind, a later commit can get a lower timestamp than the snapshot's. The snapshot's content does not depend on that.

Trims and deletes that change nothing log no row, a full partition ignores `FINISH`, and it tells the gateway directly of each refusal.

## Tests

`DiskReserveTest`, whose 25 requests caused over 50 syncs before, and `CausalOrderTest.snapshotOfAFullPartitionRestartsAfterALeaderChange`; `storage/reads_fill_disk.py`.

## Cost

A read of a full partition takes another round trip. If it includes a partition that is still written, it takes at least 100 ms.

## Rejected options and limits

Only stopping the clock was not enough: a busy partition on other disks would still cause ten entries a second. A ceiling far ahead would move the next
leader's timestamps as far. A trim that frees one small record still costs a sync, and an election logs an entry.
