# A replica with a damaged store and log pinned its node's whole log

**Finding.** We found it by reading, while we [let the cleaner free any segment](garbage-behind-live-data.md). A replica had lost its tables, could not finish its replay, and had no leader.
Its node then freed nothing, so all partitions would end with `DISK_FULL`.

**Cause.** The next start searches the log again, because a read error may have passed. It began after the last gap, since a gap could hide the start of a history
that has given up older entries. So the replica had to prevent every gap.

**Fix.** The loss mark now stores where the log had no gap, and the history epoch of the replica's term at that time. Only a later epoch replaces committed entries, so the search may cross
gaps while the epoch is the same. The later log is pinned only while a search runs. Simply dropping the pin was rejected: the first gap would make a passing error a permanent loss.

**Test.** `StoreDamageTest.replicaWithDamagedStoreAndLogFreesTheLaterLogAndCanStillBeRebuilt` kept all 9.3 MB of its log before the fix. It was not staged with real processes.

**Cost.** 12 bytes in the mark, and one flush at such a start. The replica still kept what the log held at each start, which was [fixed later](restart-pins-garbage.md).
