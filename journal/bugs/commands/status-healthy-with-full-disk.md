# `status` said "healthy" while a full disk refused every commit

## Finding

An independent tester (a model) found it. With one disk of three below its reserve, no commit succeeded, and the summary was
"no action is needed". Two other testers reported the same.

## Cause

`HealthCheck` had no case for `nearly_full`.

## Fix

A nearly full disk is a problem. It makes the cluster `unavailable` if the node votes in a partition, which is when a leader answers
`DISK_FULL`, and `degraded` otherwise.

## Test

`StatusAccuracyTest.nearlyFullDiskMakesTheClusterUnavailable` fails without the fix.
On real processes: `testing/faults/operator/status_full_disk.py`, `testing/faults/storage/full_disk_status_and_growth.py`, `testing/faults/reports/status_healthy_with_full_disk.py`.

## Cost

A script that waits for `healthy` now waits until the disk has room.
