# `status` advised a trim of records that the leader was about to find

**Found by** the tester of the operator's tools, a model (OT4-1).

**Symptom.** After a return to old disks, `status` named an intact stream, and advised a trim past its records. The manual says to follow that advice, which destroyed 10 acknowledged records.

**Cause.** `ObjectSearch` reported the first record of a missing object as soon as it had listed the archive. It had not examined any other object yet, and it kept that text for at least 16 s after it had copied the record.

**Fix.** It reports only that it searches, until one round has examined every candidate and copied nothing. A round is not conclusive if a request has failed, if a candidate is unreadable for the first time, or if the index may lack an earlier copy.

**Tests.** `ArchiveHistoryTest.statusAdvisesOnlyTheTrimOfRecordsThatNoObjectHas` and `outside/status_advises_trim_of_intact_records.py`.

**Cost.** After a copy, the advice comes one round later, which is at least 16 s.
