# A node exited when another program filled its disk

Both faults were known (KN93 and KN38), and the tester of known bugs staged them on real nodes.

**Cause.** A flush of the store, or the allocation of a segment, treated a lack of space like a failed sync. And a step of the cleaner never checked the space again after its selection, although it frees nothing before its end.

**Fix.** `DiskFullException` marks the two failures that are safe to repeat, and `SpaceWaiter` repeats them. RocksDB keeps its memtables after such a flush, and resumes by itself. The node reports a stalled disk meanwhile. The cleaner abandons a step whose remaining copies exceed three quarters of the free space, and releases none of its ranges.

The first version never resumed, which only a new case under load showed: RocksDB rejects each queued flush request after a pause of a second, and the repetitions queued ten a second. A flush now starts with an empty write, which fails at once until RocksDB has resumed.

The suggested fix for KN93 was to free a reserve file only for a write that needs it. A program that takes all space every 10 ms wins that race too, so the files are freed as before.

**Tests.** `SpaceWaitTest`, `ErasureTest.stepIsAbandonedWhenAnotherProgramFillsTheDisk`, `storage/other_writer_under_load.py`, `known/other_writer_stops_node.py` and `known/cleaner_step_overfills_disk.py`.

**Cost.** While a write waits, the node makes no checkpoint, so trims free nothing. A log that waits uses the reserve files that a start would need.
