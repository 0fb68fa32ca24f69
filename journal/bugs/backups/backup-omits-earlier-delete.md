# A backup had a transaction without the delete before it

**Found by** the tester of the operator's tools, a model (OT1).

**Symptom.** A client deleted streams, and named each in an audit stream afterwards. Restores had 2 to 9 of the named streams alive.

**Cause.** A pin's `ChangeLog` had no trims and deletes, so those after the checkpoint were left out.

**Fix.** It has them, with their entries' timestamps. That alone would break the older invariant: with skewed clocks, a trim could be below the timestamp, and another client's earlier copy of the record above it. No choice of a timestamp avoids that while removals go on. So leaders refuse clients' removals from a first round of phase 2 until the seal, for at most 2 s. A removal after those 2 s that falls within the backup ends the attempt.

**Tests.** Two tests in `BackupTimestampTest`, a check in the simulator's `BackupModel`, and `operator/backup_omits_earlier_delete.py`.

**Cost.** A backup has one more round of requests, and clients retry their trims and deletes during two rounds. We did not measure that delay.
