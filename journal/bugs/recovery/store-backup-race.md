# A race deleted the backup of the cluster metadata

## How it showed

An independent tester (a model) started a node with slow syncs after a peer had changed its address. `store.backup` was missing afterwards.

## Cause

Two workers wrote the backup through one temporary file. The loser took its failed rename for a full disk, and deleted the backup.

## Fix

One lock covers the scan and the write, so an older scan cannot be written last either.

## Tests

`StoreRepairTest.concurrentBackupsLeaveAnIntactFile` failed without the fix. It needs threads to overlap in order to fail, and always passes with the lock.
The script is `testing/faults/leads/store_backup_race.py`.

## Cost and limits

A second writer waits for the first one's syncs.
