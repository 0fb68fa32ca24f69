# One ledger for the store's disk space

## Problem

A split and a snapshot each wrote a whole index to the store without a check, and [stopped](../bugs/storage/split-overfills-disks.md) [nodes](../bugs/storage/snapshot-overfills-disk.md) at every start. The log's flags did not help: they were sampled once a second, and nothing freed deleted tables, because RocksDB compacts only after further writes.

## Decision

`SpaceLedger` has the disk's free space and the space that a compaction needs. Each kind of job has a floor in the reserve, so an optional job cannot take what an urgent one needs. Jobs run on the one store worker, and sample after each page, so they pass their floor by about one page.
A refusal starts `StoreCompactor`, which finds deleted tables from RocksDB's size estimates between the live keys. It needs no state, so it also finds the garbage of an earlier process.

A running compaction's output used to count twice: as used space, and as space still to be kept free. It now counts once.

Under the ledger, a write without space [waits](../bugs/storage/other-program-fills-disk.md), so a writer that does not ask stalls its node instead of stopping it.

## Options

| Option | Outcome |
|---|---|
| Switch to the staged key range, so that an installation copies nothing | Not built. Every read and every scan across groups would need an indirection, which is a new stored layout, so format level 1 would need the present path as well. |
| Move page by page, and compact when space is short | Chosen. The peak is twice the index plus the pages since the last compaction. A node of 550 MiB installed 200 MiB, and used up to 534 MiB. |
| Reserve a snapshot's whole size first | [Tried earlier](import-space.md), and reverted. |
| Let reservations refuse commits | Rejected: a split is optional, and commits are not. The split loses its reservation instead. |
| Charge the cleaner's copies in the ledger | Rejected: they go to the log, where the quota applies too. A step checks the log's free space before each frame. |

## Not solved

- Moves still ignore bytes (KN41). The controller knows only whether a node is nearly full. A rule that moves replicas off such a node was considered and not built: the balancing of counts would move them back, and among nodes that are almost as full it would fill one after another. It needs the sizes of replicas in the nodes' reports.
- An import can still use half of the reserve (KN39). `storage/snapshot_fills_disk.py` passed in its one run, as it often did before, so it stays open.
- The ledger is voluntary. No test fails if a new job does not ask.
- RocksDB's own compactions do not ask. They have the space that the ledger keeps, unless another program takes it.
- The simulator's store takes no disk space, so only the fault cases run the compactions.
