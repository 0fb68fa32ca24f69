# A deleted stream kept its metadata for ever

The tester of storage found it (ST5). `stat` returned the metadata after a delete, and no transaction or expiry could remove it.

**Cause.** `StreamAttributes.toDeleted` copied it.

**Fix.** A delete clears it, and the leader's history keeps the old value for reads at an earlier timestamp. A deleted stream that an earlier release has stored is read without its metadata. Those old bytes stay in the store until the stream is written again.

**Tests.** `StreamChangesTest.deleteRemovesTheMetadata` and `storage/deleted_stream_keeps_metadata.py`.

**Cost.** During a rolling upgrade, a leader of release 0.3.0 still returns the metadata.
