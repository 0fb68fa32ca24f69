# Configuring RocksDB

## Problem

The store takes checkpoints of tens of thousands of small changes, and must say quickly that an
idempotency key is not among 100 million, within a fixed memory budget. The shared log already makes
everything durable, so RocksDB's write-ahead log is off.

Figures come from `StoreBenchmark`: random 24-byte keys, 40-byte values, batches of 30,000, a flush
every 300,000, a budget of 512 MiB. **The machine was heavily shared** (load 20 to 300), so they are
CPU times, and options in one table ran at the same time.

## A silent rollback

A test cut 1 to 181 bytes off the end of RocksDB's MANIFEST. In six of ten cases RocksDB opened
without an error and without a flushed write: it takes the damage for a torn record. The log below
that checkpoint may already be released. So each flush now records its sequence number in
`flush-mark`, and a store that opens below it is corrupt. The first version of the test cut only
3 bytes and saw no loss, because that leaves the flush's own record intact.

`atomic_flush` is on although there is one column family: RocksDB's crash tests check recovery to a
prefix without the write-ahead log only in that mode (facebook/rocksdb#9338).

## Writes

3 million keys, three runs. A batch is serialized in Java and crosses JNI once.

| Option | Caller's µs per put |
|---|---|
| Unsorted batch | 2.8-3.6 |
| **Sorted batch** | 2.1-2.3 |
| Sorted, with an insert hint per batch | 2.2-2.4 |
| Sorted, concurrent memtable writes off | 2.0-2.4 |
| Sorted, 16 MiB memtable instead of 64 | 1.7-2.1, but lookups take twice as long |

With flushes and compactions, a put costs about 4 µs.

## Lookups of absent keys

At 3 million keys a lookup took 4 to 6 µs. The guess that the Java binding's not-found path was the
cost was wrong: `keyMayExist` first (5 to 7 µs) and `multiGet` (6 to 9 µs) were no better.
Unpartitioned filters took 3 to 4 µs, but were rejected: once they outgrow the cache, a lookup would
reload a whole file's filter.

At 100 million keys, with 10 filter bits per key and 4 KiB partitions, a lookup took **31 to 37 µs**
directly after the load. Write amplification was 4.4, and the process peaked at 619 MiB including the
JVM. The likely cause, not confirmed by a profile, is many sorted runs, each with 1% false positives
that read a block. One run each at 21 million keys:

| Compaction, trigger | Filter bits, partition | µs per lookup | Write amplification |
|---|---|---|---|
| Universal, 8 | 10, 4 KiB | 10.7-11.6 | 3.5 |
| **Universal, 8** | **14, 32 KiB** | 7.9 | 3.5 |
| Universal, 4 | 14, 32 KiB | 7.8-8.6 | 4.9 |
| Leveled, 4 | 14, 32 KiB | 9.3-9.9 | 4.9 |

Even 8 µs is half of an exchange's CPU budget, so idempotency keys no longer have a value each; see
`idempotency-keys.md`. These settings now serve streams.

Universal compaction can need a second copy of the store, so the log does not count that much of the
disk as free.

## The native library

RocksDB's loader extracts 17 MB into the temporary directory per process, and a killed process leaves
it there. One copy per user and version, in a directory that only that user can write, leaks nothing
and lets many nodes on a machine share its pages.
