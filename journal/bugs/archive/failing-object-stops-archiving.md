# One object whose reads failed stopped its partition's archiving

**Found by** the tester of the operator's tools, a model (OT3-3).

**Symptom.** Every read of one new object got status 500. No later object was indexed or uploaded, and commits got `DISK_FULL` after 110 MiB, also after a restart of all nodes.

**Cause.** Only an answer that an object is missing or damaged led to another upload. Any other failure counted as an outage of the store, so the indexer and the uploader repeated the same read for ever.

**Fix.** A failure that follows a successful check of the archive's identity concerns the object. After seven attempts the object counts as unreadable, and its records get a new one. That repeats if the new object becomes unreadable too, which had stopped a leader until the end of its term.

**Tests.** `UnreadableObjectTest.newObjectWhoseReadsFailDoesNotStopTheArchiving`, and `outside/failing_object_stops_archiving.py`, also with `--early`.

**Cost.** A store that fails the reads of all large objects, but not of the identity, gets a needless upload from each partition about every 20 s. Sweeps delete those objects.

The same tester suspected from the code that such an object blocks rewrites too, and it did: each pass ended at it, so deleted records stayed in the objects behind it. A rewrite now skips the objects that have ended an earlier one, until it has completed once. `objectWhoseReadsFailDoesNotKeepDeletedRecordsInOtherObjects` shows that.
