# Compression

## The problem

An exchange's 2 KB result crosses about five sockets and is written three times. On small virtual machines the network's CPU and the disk's rate limit the cluster, and tool results
compress about 2.7 times. An earlier study compared codecs, blocks and dictionaries, and chose zstd level 1 for each record, in the client. This file has the decisions made while building that.

All figures are from one shared 32-core machine under heavy load from other jobs, so compare only those of one table. The texts are 679 real tool results with a mean of 1,869 bytes, which
compress to a mean of 688.

## Costs

Thread CPU time for each record, as the median of 9 passes in Java and of 5 in Python:

| Step | Text | 2,048 random bytes |
|---|---|---|
| Java: build and encode an exchange, `NONE` | 0.9 µs | 0.9 µs |
| The same with `ZSTD` | 18.8 µs | 1.3 µs |
| Java: the first `getData` | 7.8 µs | |
| Gateway: validation | 7.0 µs | None, because the record is sent raw |
| Python 3.11 with `backports.zstd`: compress | 15.9 µs | 3.3 µs |
| Python: the first access to `data` | 12.7 µs | |

Three nodes on 6 cores, the load on 8 others, `peak` with texts at 40,000/s for 10 s after a warmup of 10 s, alternately. The commit precedes the shared cycle. No run had a violation.

| | `zstd` | `none` |
|---|---|---|
| Server CPU per exchange | 74.2, 76.1, 71.9 µs | 69.0, 68.6, 67.9 µs |
| Disk bytes per exchange | 3,440, 3,424, 3,441 | 6,932, 6,940, 6,937 |
| Network bytes that the nodes send per exchange | 4,774, 4,794, 4,792 | 10,379, 10,233, 10,208 |
| CPU of the load process, which also checks every byte | 29.6, 30.0, 29.0 s | 17.2, 16.5, 16.3 s |
| Delivery p50 | 15.9, 16.2, 15.7 ms | 15.0, 15.1, 15.0 ms |
| Delivery p99 | 38, 46, 43 ms | 42, 43, 40 ms |

**On loopback, compression halves the bytes and costs the servers 5.6 µs per exchange.** It saves server CPU only where a byte on the network costs more than it does on loopback. That was not measured here.

On random payloads, one pair of such runs with the shared cycle showed no cost above the noise. The servers took 69.0 µs with `zstd` and 72.1 µs with `none`, the load process 15.9 and 16.4 s, and the disk 7,475 and 7,474 bytes.

## Validation at the gateway

A record that cannot be decoded would block every follow of its stream, after its receipt has committed. Only decoding proves that a frame is valid, because nearly all of its rules are in the entropy-coded part.

| Option | Time | Result |
|---|---|---|
| Check only the frame's layout | Not measured | Rejected: any writer could store a record that nobody can read. |
| One-shot decoder, into a buffer of the record's size | 5.5 and 6.9 µs in two runs | Rejected: it needs up to 4 MiB per loop, and is more lenient than the streaming decoders of readers. |
| **Streaming decoder, into a fixed buffer of 64 KiB** | 6.7 and 7.0 µs | Chosen. A small frame takes libzstd's single-pass path anyway. The key's digest is computed from the same chunks. |
| No frame checksum | Within the noise | The checksum stays. |
| Level -1; level -5, which have no Huffman-coded literals | 4.5; 3.7 µs | 25% and 57% more bytes. A client may send these, since the level is not part of the protocol. |

The study allowed any window of up to 4 MiB. The protocol instead requires a **single segment**, so the window is the content, and no decoder can disagree about a match beyond it.

**The commit window counts uncompressed bytes,** although the plan was to count stored bytes everywhere. A frame of 150 bytes holds 4 MiB, and takes 0.95 ms to validate. A window of 1 MB would admit 1,500 of
them, and an innocent writer of zeros would stall a loop for over a second. So a transaction is charged as if it were raw, and is decoded only after its admission. Refused frames are in no budget, so a connection is
closed after 16 MiB of them.

The list of compressed records is a tagged field at the end of the frame, but a record's checksum covers its codec. `CommitFrame` therefore first locates the records, and then computes the checksums.
The reserved `WELCOME` bit was dropped, because every node of protocol 2 accepts zstd.

## The library

| zstd-jni | First compression and decompression, after the library's load of 45 ms | Resident memory of that program |
|---|---|---|
| 1.6.0-1 and 1.5.7-28, which use the foreign function API on Java 22 and later | 223 to 254 ms | 79 to 81 MB |
| **1.5.7-18**, whose contexts use JNI | 4 to 5 ms | 50 MB |

The newest version would have cost each command a quarter of a second, and a node of 200 MB a seventh of its memory. Measure both before an upgrade. A node loads the library from the same cached copy as RocksDB's,
because zstd-jni's loader writes a temporary file at each start, and a node must start on a full disk.

Python uses only the standard library's interface, which has a backport. The package `zstandard` decompresses in 7.2 µs instead of 12.7, because it reuses a context, but would be a second code path.

## Incompressible records

zstd takes 4.8 to 5.5 µs to give up on 2 KiB of random bytes. The Java client first counts the distinct values among 128 bytes of the record, and skips it above 88. None of the 679 texts was skipped. The test cannot see
repeated random blocks, so it applies only up to 16 KiB. In Python the same test took 2.5 µs against zstd's 3.3, so it is not used.

## Memory

- A client queues records compressed, and decompresses one at its first access. A Python reader of 1.8 GB of constant records peaked at 37 MiB, and `tandem read` of 1.2 GB ran in a heap of 96 MB.
- A transaction's compressed encoding replaces its raw one. The first commit call decides, so that a second client cannot change the bytes under a retransmission.
- For a client without zstd, the gateway checks its output budget against the uncompressed size. The fetch is tiny, so that alone refetches a refused record in a loop: 394 frames in 100 ms in the test. The follow therefore waits for
  a budget of the uncompressed size.
- HTTP reads use such a client, so the HTTP quotas still count what they hold. The cost is a decompression on the gateway's loop instead of the HTTP thread.
- A node of 200 MB with 200 stalled HTTP readers of 4 MiB records peaked at 182 and 185 MiB with compressed records, and at 188 MiB with raw ones.

## Beside Kafka

```sh
bin/compare table --payload-file results.jsonl tandem=.@100000 'kafka@100000 --fsync --compression zstd --producer-groups 3'
```

One run each with texts at 100,000/s for 10 or 15 s, with the servers on 6 cores and the load on 8. That is half of the standard setting.

| System | Committed/s | Server CPU per exchange | p50; p99 | Disk bytes per exchange |
|---|---|---|---|---|
| Kafka, zstd level 1, 2 producer groups | 99,803 | 28.4 µs | 51; 130 ms | 1,896 |
| Kafka, zstd level 1, 3 producer groups | 99,976 | 28.6 µs | 71; 252 ms | 1,897 |
| Kafka, lz4 | 100,036 | 31.2 µs | 38; 90 ms | 2,831 |
| Kafka, snappy | 99,880 | 31.8 µs | 44; 112 ms | 2,889 |
| Tandem before the shared cycle, `none`, with retention | 70,286 | 64 µs | Overloaded | 6,961 |
| The same with `zstd` | 72,243 | 51 µs | The generator was 6 s late | 3,381 |
| Tandem with the shared cycle, `zstd`, 4 generator threads | 73,753 | 46 µs | 676; 7,406 ms | 3,331 |

**Kafka carried the rate on these cores, and Tandem did not.** In the last run the nodes used 3.4 of their 6 cores and the load process about 6 of its 8, so the limit may be in the clients, but it was not found. The comparison
on the standard 12 and 20 cores, in three rounds, is still to be made.

Kafka's best codec is zstd for CPU and bytes, and lz4 for latency. It compresses whole batches, in which some of the 679 texts repeat, so its bytes are lower than they would be on distinct texts. Its driver also serves
all follows from one consumer per partition, inside the load process.

The late generator was a wrong guess about the benchmark: a commit call compresses on its caller's thread, and the generator had two. It now has twice as many for texts.
