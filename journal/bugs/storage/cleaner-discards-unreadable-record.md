# The cleaner discarded a record after a transient read error

**Found by** an independent tester (a model), as a lead from reading. The simulator confirmed it, and another tester (a model) showed it on real nodes.

**Symptom.** With one replica, a block was unreadable while the cleaner ran. The record in it was still lost after the block had become readable again.

**Cause.** An unreadable block reads as zeros. The cleaner copied those, and released the original, assuming that another replica could supply the record.

**Fix.** The cleaner moves only verified records, and releases the log only below the first one that fails. It reports that to the scrub, and runs again until the record is readable, repaired or trimmed.
Each run checks the known position first, because it would otherwise copy the later records again and free nothing. Giving up after some time, or on a full disk, was rejected: nothing tells a lasting read error
from a missing file that the operator is about to restore.

**Cost.** A record that no replica has keeps the node from freeing later log space, until the operator trims it. `status` is degraded meanwhile, and the node's log names the stream and offset.

**Tests.** `RecordIntegrityTest.cleanerKeepsARecordDuringATransientReadError` fails without the fix. `trimOfAnIrreparableRecordLetsTheCleanerContinue` covers the way out. The script is `testing/faults/answers/transient_read_errors.py --case cleaner`.
