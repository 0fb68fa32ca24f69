# A node with a placeholder for a damaged record reported `verified`

**Found by** an independent tester (a model).

**Symptom.** After `trust-disk`, a snapshot gave a new replica a [placeholder](damaged-record-blocks-partition.md). The damaged files of the other nodes were then restored.
The new replica reported `verified` in a healthy cluster, and did not fetch the record.

**Cause.** The scrub verifies the log's frames, and the placeholder lay in an intact frame.

**Fix.** A part of a snapshot with placeholders gets its own record type in the log. The scrub treats that frame as damaged, and so verifies each record in it against the index.

**Cost and limit.** One new record type. The scrub also logs such a frame as damaged if the receiver has filled every placeholder, and then finds nothing to repair.
The import itself starts no search: until the next pass or restart, only a read, the cleaner or the sender's own repair reveals a placeholder.

**Wrong guesses.** The first script passed without the fix, because the sender asked the receiver for the record. The second passed because the receiver's cleaner tried to move it, as far as adding retained records shows.

**Test.** `ReplayDamageTest.scrubFindsThePlaceholderOfASnapshotAfterARestart`, which fails without the fix. The script is `testing/faults/recovery/imported_damage_verified.py`.
