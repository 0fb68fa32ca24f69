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

## Making it unavoidable

At first a job had to remember to ask. Now `KeyValueStore.write` takes a `SpaceCharge`, which gets the batch's size after the writer has filled it and before the store applies it. An account can refuse it then, and the store stays unchanged. `DiskChargeTest` forbids the form without a charge, and lists the classes that are exempt.

| Option | Outcome |
|---|---|
| Reserve a whole page of 1 MiB before each write | Not built. A small disk would refuse a last page of a few bytes for good. |
| A store that blocks each write until it fits | Not built. One worker runs all writes, including those that free space. |
| A view of the store that carries the charge | Not built. Helpers would stay unchanged, but no static test could tell a view from the raw store. |
| Charge the exact batch, and reserve in advance only what cannot be repeated | Chosen. An import reserves, because its records are in the log before its index is written. |

The cleaner's step, a repair and a compaction now hold their bytes, so two of them no longer count on the same space. The cost is one addition for each stored entry. It was not measured on the main job.

The simulator's store now takes disk space in every seed, and `DiskLedgerTest` runs a split, a snapshot and an index with a reserve of 512 KiB. With the ledger's checks removed, all three fail. The test of the index found two bugs of the cleaner. It planned by a free space that was up to a second old, and the log then ran out of space, so the log now also reads the ledger's figure. And its list of moves had no limit: for 1,500 empty records of streams with names of 200 bytes, it exceeded the disk by 120 KB. The list now takes at most half of the free space. A disk on which even one step's list does not fit frees only segments without live records.

[Imports](import-space.md#taking-turns) and [moves](../bugs/membership/added-node-frees-little-space.md) were solved separately.

## Not solved

- RocksDB's own compactions do not ask. They have the space that the ledger keeps, unless another program takes it.
- A checkpoint is charged, but never refused. Writes that replace entries are not charged, although the old entries take space until a compaction.
- Appends to the log are listed by `DiskChargeTest`, but each has its own rule, because the log's quota applies too.
- The simulated store frees its garbage at once when it compacts, and has no memory tables.
