# Review

## Problem

The simulator replaces Netty, RocksDB and real files, so it cannot find a wrong assumption about them. It also
never makes an operator's mistakes. This review read the code for both, followed one exchange from the
gateway's `COMMIT` frame to the leader's live record, and ran the README's commands from a clean clone.
A [second review](#second-review) read the Raft core, the sessions, the controller, the follows and the clients.

## Faults found and fixed

A node answers corruption by moving its data aside and rejoining empty. That is right for a damaged disk, so
the useful question was: what else can look like corruption?

| Finding | Effect | Fix | Test |
|---|---|---|---|
| `Files.exists` and `Files.isRegularFile` return false after any error, not only for a missing file | After a change of owner or mode, the node took its intact data for corrupt and quarantined it. The same mistake on every node would have emptied a cluster. | Only `NoSuchFileException` means missing. Other errors stop the start. | `DataDirectoryTest.inaccessiblePartIsNotCorruption`; 4 of its 7 cases failed before |
| Any directory named `tandem` inside `data-dir` counted as the node's data | `--data-dir /opt` would have renamed the installation to `tandem.quarantined`, and the next quarantine deleted it | Without a valid format file, a directory with unknown entries is refused | `DataDirectoryTest.unrelatedDirectoryWithTheSameNameIsRefused` |
| A second quarantine deleted the first | With one replica, the first may be the only copy of its records | Copies are numbered and never deleted. At 8 the node exits, so that a failing disk is not filled. | `DataDirectoryTest.quarantineKeepsEarlierCopiesUpToALimit` |
| RocksDB's table format was its default, which rises between releases. An older RocksDB reports a newer table as corruption. | Going back after an upgrade of the library would have quarantined each node in turn | The table format is pinned at 7 | None is possible with one version of the library |
| A test of a failed fsync failed in one run of five. The injected error had hit the thread that allocates segments ahead, and the writer went on. | Until the failed thread had stopped the log, the writer could repeat the allocation, with its fsync, and confirm records | After one failed change to the segment files or the manifest, all later ones fail. The old test now allocates first, so that the error hits the writer. | `LogDriverTest.writerDoesNotRepeatTheFailedSyncOfASegmentsAllocation` |
| `cluster init` with fewer nodes than replicas succeeded without comment | A cluster with one copy of each record | A warning. Refusing was rejected: one node is a normal way to start, and replicas are added as nodes join. | `ClusterInitTest` |
| Three test classes took an ephemeral port, closed it, and listened on it later | Any outgoing connection could take the port in between | `LoopbackAddresses`, below the ephemeral range, replaces these and a fourth copy | |
| A Python test expected a delivery within 100 ms | A failure on a slow machine | It waits for the delivery | |
| No test opened data from an earlier build | A format could change unnoticed | `data-format-1.zip`: four streams that are checkpointed and four that are only in the log, with headers, keys, cursors, trims, deletes, retention rules and tokens | `DataFormatTest` |

## Assumptions that hold

Checked against the JDK's Javadoc, `fsync(2)` and Netty's source.

| Assumption | Where |
|---|---|
| A new or renamed file needs a sync of its directory | A segment is synced, then its directory, and only then does the manifest list it. A start syncs what a killed process may have left unsynced. |
| `fdatasync` also flushes the metadata that is needed to read the data back | So it suffices for segments from `fallocate` |
| A failed fsync must not be retried | The log's threads stop, and the closing mark is not written. Reading missed the race above, which a test then found. |
| Reads and writes can be partial | Both loop. An unaligned remainder of a direct write is an exception, which stops the node. |
| Direct I/O is aligned to the file system's block size | Buffers come from `mmap`, and a block size that does not divide 4,096 selects buffered I/O |
| An interrupt closes a `FileChannel` | Workers are never interrupted, and the writer has its own descriptors |
| Closing any descriptor drops a POSIX lock | `DirectoryLock` never opens the file twice |
| `ManualIoEventLoop.run(0)` blocks without a limit, and a negative wait does not block | `NettyEventLoop.computeWaitNanos` never returns 0 for a due timer |
| Netty logs a handler's exception and continues | `NettyConnection` catches it and stops the loop |

## Design

The packages of `server` have no cycle, which `ArchitectureTest` enforces, and no file is much longer than 400
lines. A search for repeated blocks found no repeated logic in the product, only constructors, option
declarations and delegating methods. `Replica.canPropose` and `LocalCluster.stopNode` had no caller and are gone.

## Not fixed

- **A restart after a failed fsync can read unwritten pages from the page cache** ([storage.md](../../docs/internals/storage.md)).
  The log avoids that through direct I/O; the store does not.
- **RocksDB promises no downgrade**, whatever the table format. An upgrade of the library needs a test that
  the previous release opens the new release's store.
- **Two errors are recognized by their text**, because neither API has a code: `EINVAL` for direct I/O, and a
  missing file in RocksDB. The launcher fixes the locale; an embedding program may not. Neither mistake loses data.
- **`ReplicationHost.rebuildReplica` is called only by tests**, which need it to start a rebuild at a chosen moment.
- **`CommitDriver` has two jobs**, the protocol's normal steps and the answers for finished ids. They share the
  table of attempts, so a split would add calls in both directions.
- **A free port is not reserved.** Two tests that choose the same one of 2,000 ports at the same moment collide.
- The open items of [known-failures.md](../decisions/known-failures.md).

## Time for the tests

From a clean clone, with Maven's dependencies already downloaded. `bin/test` builds one module at a time per 4 cores.

| Command | CPUs | Quieter machine | Next to other load |
|---|---|---|---|
| `.ci/run` | 12 | 4 min 29 s | 8 min 23 s |
| `bin/test` | 2 | 5 min 44 s | 10 min 20 s |
| `bin/tandem demo`, with its build | 2 | 48 s | 50 s |

## Second review

It read `raft`, `server.session`, `server.controller`, `server.follow` and both clients, and then every change to the
product after 4414fe2. It looked for lost wake-ups, stale terms, leaks, unbounded queues and wrong results, and
found none in Raft, the sessions, the controller or the gateway's follows. The simulator runs those. The faults
were where it does not look: heap retention, real addresses, file modes and other builds.

| Finding | Effect | Fix | Test |
|---|---|---|---|
| A read's timer, which cannot be cancelled, referred to the read | Every finished read stayed in the Java client's heap for 30 s, with all the records of a `readAll` | The timer has a reference that the end of the read clears | `ClientFollowTest.keepsNoReferenceToAFinishedRead` |
| The Java client checked only the given servers before it sent a credential without TLS | Through a tunnel on loopback it learned the nodes' real addresses, and sent the token there in plaintext. The Python client checked every address. | Each dial is checked | `ClientBuilderTest` |
| Both clients repeated `EXPIRED` for a keyed transaction that was committed again | The documented answer to an unknown outcome never ended | It is submitted again, and its key decides. The price: after the key window, that can write a second copy. | `resolvesAnExpiredTransactionThroughItsKey`, in both |
| The data directory had the umask's mode | Any local user could read all records without a token, unless systemd had created the directory | Mode 700, for new data | `DataDirectoryTest.onlyTheOwnerCanReachTheRecords` |
| Messages between nodes changed, and the handshake had no version for them | A rolling upgrade from data format 1 would have stopped nodes at the first vote | The handshake refuses; that upgrade needs a stop of all nodes | `SocketSessionTest.peerWithoutAMessageVersionIsRefused` |

Fixed later:

- A first connection ended for good if the last server tried refused it and the others were merely down. The client
  now gives up only once every given server has refused (`ClientConnectionTest`).
- A gateway whose cluster time was over a day behind answered `EXPIRED`, which is final for a repeated transmission. It
  needs a node that restarts with such a clock and hears only one peer. Such a gateway now refuses, and the client moves
  (`NodeFaultTest`). Refusing every time would not do: a submit time that really is ahead must end, so the gateway
  says `EXPIRED` once its two middle clocks agree. It still tells new clients its wrong time, and their commits
  retry until a third clock is heard.

Not fixed:

- Without any network interface but loopback, Netty warns once per command that it has no hardware address.

**Libraries.** RocksDB promises that a crash keeps a prefix of the writes without its log only with atomic flush
(its pull request 9338), which is set. `EncodedBatch` matches the layout in its `write_batch.cc`, and never sorts a
change across a range deletion. A failed Netty write reports through `exceptionCaught`, possibly inside the write;
`NettyConnection` posts the close, so no handler is entered twice. That one is from reading `NettyConnection`, not
Netty's documents.

**Duplicates.** Of the 159 strongest of 334 textual matches, nearly all are fields, options and constructors of one shape.
The set-up of `read` and `follow` was logic, and is now shared. Three options are declared in both `bench` and
`bench follows`. The audit repeats the frame types on purpose. No method is without a caller; `ClientBuilder.secret`,
an alias, is gone.

### Checks that had been relaxed

| Change | Verdict |
|---|---|
| The simulator stopped checking the caught-up event | **Too wide.** Only a resumed follow is exempt. The check is back for follows without a reconnect or rewind. |
| A retry is dated from the transaction's first call | As strict: the documents say that a retry joins the pending attempt |
| A snapshot may end inside a transaction after a trim | As strict: the exemption applies only if the stream has no record left |
| Two commits without records and with one timestamp have either order | As strict as a client can observe: it never sees their ids |
| The workload skips equal content under one key, and waits for buffer space | As strict: the first is a duplicate by definition, and a probe that never finds space fails |
| `EXPIRED` for an id's only transmission is retried | As strict: the coordinator never logs that id, and a test keeps the old expectation for a repeated transmission |
| `endsFollowsOnTrimAndDelete` no longer expects a trimmed follow to open | Stricter |
| The simulated disk reserve grew from 512 KiB to 4 log buffers, after 4 of 100,100 seeds filled a disk | As strict as the default settings, and the product was fixed too. But the default did not follow `log-buffer`; it does now. |
| The final probe also waits for buffer space with a key | As strict: it still fails if it finds none |
| Scenarios with one replica run without relay | As strict: the steps and assertions are the same, and the held message still arrives late |
| Two unconditional sets of a cursor at one timestamp, one without records, leave either value | As strict as a client can observe; the next condition fixes the value |
| With a 6 s key window, the workload does not retry an old keyed transaction | As strict: P5 ends with the key window, and the default window is still tested |
