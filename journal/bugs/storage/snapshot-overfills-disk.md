# Installing a snapshot filled a disk that was half empty

The tester of leads found it (LD3). A node with 550 MiB received 200 MiB of stream metadata, and exited within seconds of each start.

**Cause.** The installation copied the staged index, and deleted it only at the end. Nothing checked the space, and nothing compacted the store, so the peak was nearly three times the index.

**Fix.** The import and the installation ask the [space ledger](../../decisions/space-ledger.md) for each page. The installation deletes each page that it has moved, and `StoreCompactor` frees those pages when the ledger refuses the next one. An import that waits for the store's space gives up the old replica, as one that waits for the log's space already did.

**Tests.** `StagedTablesTest`, `StoreUsageTest`, and `leads/snapshot_overfills_disk.py`. With an empty disk of 550 MiB the node used up to 534 MiB and ended at 250 MiB. As a returning node it used up to 503 of 560 MiB and ended at 258 MiB. Both clusters became healthy without an exit.

**Cost.** An installation on a disk that barely fits the replica compacts the store several times.
