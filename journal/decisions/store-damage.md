# Damage in the store

## Problem

A test stopped three nodes and flipped one bit in the largest table of two of them, at different offsets. Both nodes quarantined all
their data at the next start, and all 48 partitions were down. If the third node had missed some commits, the recovery lost 8,000 of
24,000 records that two undamaged logs still held. With a bit on all three nodes, everything was unreadable. A read error stopped the
node at every start instead.

A table spans all groups, and a small store has its checkpoints and the cluster metadata in the same file. So one bit in a footer, an index
block or the MANIFEST costs every replica of the node, however finely the node divides its data.

## Options

They were compared by reasoning. Only the last two were built.

| Option | Verdict |
|---|---|
| Fetch the damaged key range from a peer | Replicas are at different applied indexes, and index entries hold local log positions, so it needs a protocol for each table. It does not help if each replica has lost a footer. |
| One RocksDB or column family per group | It limits the loss to one group, but multiplies files and flushes. Different damage in one partition on every replica is still fatal. |
| Write the store twice | It doubles compactions and space. |
| Keep the intact groups, and rebuild the others from the node's log or from their leaders | Chosen for large damage. Alone, it fails once retention has released the logs and every replica of a partition is damaged. |
| A parity file for each of RocksDB's files | Chosen for bits and sectors. It needs no peer and no knowledge of the tables, and works with one replica. |

## Parity

Tables never change and the MANIFEST only grows, so parity over a prefix of a file stays valid. A stripe of 2 MiB has a CRC32C for each
512-byte sector and one XOR row of 64 KiB, which is 3.9% of the data. Two damaged sectors of a stripe are both restored unless they
are a multiple of 64 KiB apart, which is 1 case in 128. Reed-Solomon would close that case for more CPU and code.

Parity is written by one background thread and is not synced, because the scrub detects a damaged parity file and has it written again.
Its CPU cost was not measured. Neither were two small costs that it brought: a scan now takes a RocksDB snapshot, so that it can
resume on the same contents after a repair, and a start opens the store read-only first.

That first opening is needed because RocksDB takes a damaged end of the MANIFEST for a torn write. A writable database would then delete the
newer tables before the flush mark could be compared.

`CURRENT` has no parity. It is replaced by a file of the same size, so old parity would restore an old name. It is rewritten from the name
of the only MANIFEST.

## Beyond parity

About 20 places read the store. Instead of giving each a failure path, `StoreDamageException` stops the node, which restarts in the same
process. A compaction that meets damage needs that anyway, because RocksDB then refuses all writes. RocksDB cannot compact a damaged table
away, so the intact groups are copied to a new store. The disk reserve already has room for that copy.

A group with lost tables is replayed from its first entry if the log still has that. Otherwise it is empty, and gets a snapshot. In both cases
it has no proof, and the log stays pinned until a leader has restored it.

Its vote floor is the last entry that its checkpoint or its log shows. A floor at the last entry known to be committed was tried first, but two
damaged replicas then elected a third that lacked the last acknowledged record. The higher floor at first had a price. After a power loss an election needs
every vote, so a former leader's floor at an entry that no other replica had stopped the partition, as in seed 61. Such a replica now grants
its vote and says that the candidate is below its floor. The candidate wins only if those voters are no majority, because the entry then cannot have been committed without an intact voter.
A review found that two of four voters must block too: during a move they can have committed entries in the next configuration, which has three voters.
That rule still trusted voters without proof, and [lost an entry](damage-without-proof.md). They now count too, so the case of seed 61 waits for `trust-disk`.

## Results

Three real processes with 24,000 acknowledged records, of which the third node had missed 8,000. No case lost a record or quarantined a node.
Each ran once, on a busy machine.

| Damage on the three nodes | Repair | Start to `healthy` |
|---|---|---|
| A bit in a table's footer, in the MANIFEST and in `CURRENT` | In place | 3.6 s |
| A page of each node's table returns `EIO`, even after it is rewritten | From parity into a new file, after a restart | 6.3 s |
| A bit in each node's table, in data of release 0.1.0, which has no parity | 1, 2 and 2 of 49 groups replayed from the log | 6.6 s |
| The store deleted, a table deleted, and a table zeroed | Replayed from the log | 5.5 s |

## Wrong guesses

- A read repairs the table that RocksDB's message names. The sweep of `TableVerifierTest` found that "properties unsorted" names none. The scrub now
  repairs by its own name, and a read that gets such a message falls back to the restart, which repairs every file.
- The replay started at the log's beginning only if the start position was 0. It never is, because the first block is unused. The scenarios passed
  since they ended before the first durable checkpoint. They now wait for it, and one of them fails without the fix.
- Recovery took a lost replica's mark for the remains of an import, and deleted it, so a second start let the cleaner release the last copies. The
  test passed because it restarted before the deletion was flushed.

## Not solved

A partition stops if a majority of its replicas has damage beyond parity, their logs no longer have its first entry, and no other replica is
up to date. The damaged stores and the logs are kept, but nothing merges their intact parts.

A replica that has lost its checkpoint too, and has no entry left in its log, has no vote floor. It reports every candidate as below its floor, so two such replicas elect nobody.
