# A restart forgot skipped damage

**Found by** the tester of leads, a model (LD5, known as KN4).

**Symptom.** A partition rightly waited because of damage beside an old disk. After a restart of the damaged node, it served 5 of 6 acknowledged records, and was healthy.

**Cause.** The entry before the damage was only in memory, and a later replay started behind the damage. There was a second path: a vote wrote the shortened log's end to the continuity file, which the next start took for the true end.

**Fix.** Each checkpoint stores that entry while no later one is known, and the continuity file names no end meanwhile. Release 0.3.0 never reads the new key, so it is stored at both format levels.

**What remains.** Damage of two or more bits in the last, unmarked batch still counts as a torn write. Reporting every dropped batch as skipped damage would cover that only beside a disk that is known to be old. It would make an ordinary power loss beside one old disk need an operator, so we did not build it then. A tail with an intact seal [now counts](vanished-last-entries.md#one-copy-beside-a-damaged-last-write).

**Tests.** `ReplayDamageTest.restartsForgetNoDamageBesideAnOldDisk` and `leads/restart_forgets_skipped_damage.py`.

**Cost.** None.
