# Follows skipped records after a restore

An independent tester (a model) restored a cold backup. A running follow and a stored `OFFSET@HISTORY` skipped 10 new records without an error.

**Cause.** A history was the cluster id and an epoch, and a restore changed neither.

**Fix.** A history now includes a [timeline](../../decisions/timelines.md), and a position is checked against the end of its timeline. Reads had the same fault, and are checked
up to their end offset.

**Tests.** `RestoreTest`, with a reboot of all machines, with two restores of one backup, and with the short history of a released client. The script is
`testing/faults/operator/restore_follow.py`.

**Cost.** A stream in memory has one more reference, which the cache's estimate omits, and 24 to 80 more bytes once it is written after a reboot of all machines.
There are up to 7 more bytes per live record. After a reboot of all machines each follow needs one linearizable read, and its history has a
new value, of 34 digits.
