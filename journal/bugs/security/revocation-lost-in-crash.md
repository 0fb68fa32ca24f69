# A node confirms a revocation and forgets it in a crash

An independent tester (a model) found this in 8fe76806.

**How it showed.** A node whose syncs hung was not in `unconfirmed_nodes`. After a kill it accepted the token again, in 6 of 6 rounds.

**Cause.** A node reported the metadata version in its memory.

**Fix.** A report also has the stored version, and only that confirms a change of tokens.

**Test.** `RevocationTest.nodeConfirmsOnlyAStoredRevocation` fails without the fix. The script is `leads/revocation_lost_in_crash.py`, also with `--connected`.

**Cost.** A token command waits for one sync on each node, and up to 5 s for a disk that is not yet known to have stalled.
