# A node reported `verified` over known damage

**Found by** a reading of the scrub's code, which [scrub.md](../../decisions/scrub.md) had recorded as open. It was first staged in the simulator.

**Symptom and cause.** There were three ways:

- The scrub found damage in a snapshot that was being imported. The search reads only the live index, so it found no record there and declared the range repaired.
- A read or an export found a damaged record, and told only the repair. If that failed, the state stayed `verified` until the next pass, up to a day later.
- A damaged range that had grown since the last pass did not count as new, because only its start was compared.

**Fix.** A round of the repair is final only if no import or rebuild holds unindexed records in its ranges. Reads, exports and the cleaner report damage to the scrub. A range is new unless all of it was reported before.
The cleaner [no longer moves damage](cleaner-discards-unreadable-record.md), so it cannot move any past the search.

**Cost.** A read that finds damage starts a search of the node's index. A node stays in `repairing_log` until a damaged import has ended.

**Tests.** `damageInARunningImportIsRepairedBeforeTheNodeIsVerified` and `damageThatAReadFindsEndsTheVerifiedState` in `RecordIntegrityTest` fail without the fix. The third way has no test of its own, and there is no script.
