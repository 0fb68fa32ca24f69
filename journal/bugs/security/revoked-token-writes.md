# A revoked token commits and deletes at a node that missed the revocation

An independent tester (a model) found this in 8fe76806.

**How it showed.** A node was paused during `token revoke`. When it resumed, it stored commits that were sent after the
command had returned in 9 of 12 rounds, and deleted a stream in 9 of 16.

**Cause.** Only the gateway checked a token, and it forwarded waiting requests before it had pulled the metadata.

**Fix.** `PREPARE`, `TRIM` and `DELETE` carry the version of the tokens that authorized them, and a leader refuses a version below
the latest revocation. [revocation.md](../../decisions/revocation.md) explains why the leader knows that revocation.

**Test.** `RevocationTest.revokedTokenChangesNoStream` and `revocationWaitsForAPartitionWhoseLeaderMayLackIt` fail without the fix.
The scripts are `edge/revoked_token_writes.py` and `edge/revoked_token_deletes.py`.

**Cost.** The three messages grow by one varint. A revocation makes the transactions that other tokens have in flight retry.
`token revoke` fails while a partition is unavailable.

A leader can now refuse a delete that has already blocked its stream. The blocked streams were a set, so that refusal would have
unblocked the stream under a second, logged delete. They are now counted.
