# The journal

The journal says why Tandem is as it is, and [the manual](../docs/README.md) says how it works today. Each file has a problem, the options that were tried, their measurements and the wrong guesses. Even a current file has the class names and figures of its own time.

## Read these ten first

1. [The commit protocol](decisions/commit-protocol.md) explains why a transaction is decided by its votes, without a transaction log.
2. [Commit in one round](decisions/one-round.md) explains how it commits after one replication round.
3. [Follows](decisions/follows.md) explains why a stalled follow costs no memory.
4. [A position names the record before it](decisions/positions.md) explains how a follow detects lost records.
5. [Old disks: proof instead of a timeout](decisions/old-disks.md) explains why a replica needs proof, and no timeout will do.
6. [A node's cluster is stated, and never inferred](decisions/stated-identity.md) explains why a node never infers its cluster from addresses.
7. [One cycle, and loops that share threads](decisions/cycle.md) explains where the CPU went, and what saved it.
8. [One measure of a node's delay](decisions/node-delay.md) explains how the cluster keeps its slowest machine from setting the pace.
9. [A split drains its partition, and creates two new ids](decisions/partition-splits.md) explains how a cluster grows.
10. [The simulator](decisions/simulator.md) explains how all of this is tested.

## Decisions

### Commits

| Decision | Status |
|---|---|
| [The commit protocol](decisions/commit-protocol.md) | Partly current. Its second round is superseded by [one-round](decisions/one-round.md). |
| [Commit in one round](decisions/one-round.md) | Current |
| [The busier side votes last](decisions/last-voter.md) | Current |
| [Keeping a silent outage off the busy inboxes](decisions/silent-outage.md) | Partly current. Its wait for busy inboxes is superseded by [released-chains](decisions/released-chains.md). |
| [The coordinator releases a chain's busy inboxes](decisions/released-chains.md) | Current |
| [Delivery after one replication round](decisions/early-delivery.md) | Superseded by [one-round](decisions/one-round.md) |
| [What the wait for timestamp order costs](decisions/timestamp-order-wait.md) | Current |
| [The partitions' hot path](decisions/partition-hot-path.md) | Current |
| [Pipelined conditions, final failures and contended cursors](decisions/pipelined-conditions.md) | Current |
| [Idempotency keys at 100 million](decisions/idempotency-keys.md) | Current |
| [The key window applies to the moment of the call](decisions/key-grace-period.md) | Current |
| [The key and retry windows belong to the cluster](decisions/cluster-windows.md) | Current |
| [Reused ids and late commands](decisions/duplicate-requests.md) | Current |
| [The history of departed clients](decisions/departed-clients.md) | Current |
| [Clients' results in the store](decisions/client-results-in-the-store.md) | Current |
| [What an error says about a commit](decisions/commit-outcomes.md) | Partly current. Its HTTP commits without a key are superseded by [http-commits-need-keys](decisions/http-commits-need-keys.md). |
| [Unrelated clients have no common order](decisions/order-of-unrelated-clients.md) | Current |
| [Streams that end](decisions/streams-that-end.md) | Current |
| [Cluster time that never decreases](decisions/cluster-time.md) | Current |
| [Expiry by age marks](decisions/age-marks.md) | Current |

### Reads and follows

| Decision | Status |
|---|---|
| [Follows](decisions/follows.md) | Current |
| [A position names the record before it](decisions/positions.md) | Current |
| [How follows end and resume](decisions/follow-ends.md) | Partly current. Its histories are superseded by [positions](decisions/positions.md). |
| [Resumed follows and snapshots in batches](decisions/batched-resumption.md) | Current |
| [Follows that never caught up](decisions/catch-up-convergence.md) | Current |
| [One very busy stream](decisions/hot-stream.md) | Current |
| [Reads during trims and cursor changes](decisions/snapshot-reads.md) | Current |
| [Each stat and each listing is one snapshot](decisions/stat-and-listing-snapshots.md) | Partly current. Its inexact later pages are superseded by the next entry. |
| [A call on a prefix is exact or fails](decisions/exact-prefix-calls.md) | Current |
| [Listing streams](decisions/stream-listing.md) | Current |
| [Finding the streams with a prefix](decisions/name-watch.md) | Current |
| [The gateway states where a watched stream starts](decisions/watch-states-starts.md) | Current |
| [Reads by time and by prefix](decisions/reads-by-time-and-prefix.md) | Current |
| [Consumer groups](decisions/consumer-groups.md) | Current, except for the counting of deaths |
| [Only a death during an isolated attempt counts](decisions/group-suspects.md) | Current |
| [A reply is bound to the connection that has confirmed its input](decisions/group-replies-and-restores.md) | Current |

### Replication and recovery

| Decision | Status |
|---|---|
| [Our own Raft core](decisions/raft-core.md) | Current |
| [Liveness per node pair, not per group](decisions/raft-liveness.md) | Current |
| [Catch-up and snapshots](decisions/catch-up-and-snapshots.md) | Partly current. Its reads are superseded by [catch-up-reads](decisions/catch-up-reads.md). |
| [Limits on a follower](decisions/follower-limits.md) | Current |
| [Old disks: proof instead of a timeout](decisions/old-disks.md) | Current |
| [Forked logs: a hash chain instead of term and index](decisions/log-forks.md) | Current |
| [Timelines: telling a restore from a reboot](decisions/timelines.md) | Partly current. Its section on follows is superseded by [positions](decisions/positions.md). |
| [A restored cluster serves only after it is verified](decisions/verified-restore.md) | Current |
| [Recovering a group that has lost its majority](decisions/recovery.md) | Current |
| [Recovering a group whose replicas have halted](decisions/halted-replicas.md) | Current |
| [A majority that has no trace of the newer state](decisions/majority-without-evidence.md) | Current |
| [The losses that the manual called limits](decisions/reopened-limits.md) | Current |
| [A node detects a restore where it can](decisions/restore-detection.md) | Current |
| [Losses that no node can tell from a normal run](decisions/indistinguishable-losses.md) | Superseded by [majority-without-evidence](decisions/majority-without-evidence.md) |

### Storage

| Decision | Status |
|---|---|
| [The log's format and recovery](decisions/log-format.md) | Current |
| [Group commit and segment allocation](decisions/group-commit.md) | Partly current. Its pacing is superseded by [cycle](decisions/cycle.md). |
| [Checkpoints and recovery of many groups on one log](decisions/checkpoints.md) | Current |
| [Configuring RocksDB](decisions/store-tuning.md) | Current |
| [A cold stream's state from the leader: tried and reverted](decisions/cold-streams.md) | The record of a reverted attempt. Superseded by [evicted-streams](decisions/evicted-streams.md). |
| [Evicted streams stay in direct memory](decisions/evicted-streams.md) | Current |
| [Scattered cold reads](decisions/cold-reads.md) | Superseded by [catch-up-reads](decisions/catch-up-reads.md) |
| [Catch-up and rebuilds read through the page cache](decisions/catch-up-reads.md) | Current |
| [One batched reader for background reads](decisions/batched-reader.md) | Current |
| [One priority for the disk workers](decisions/worker-priorities.md) | Current |
| [Full disks and the limit on open files](decisions/full-disks.md) | Current |
| [Disk use during a rebuild](decisions/rebuild-disk-use.md) | Current |
| [One ledger for the store's disk space](decisions/space-ledger.md) | Current |
| [A snapshot's space](decisions/import-space.md) | Current. Its first sections are a reverted attempt. |
| [A backup is a logical snapshot that its command drives](decisions/online-backups.md) | Current |
| [A running backup has a claim, and no lock](decisions/backup-claims.md) | Current |
| [Archived records keep their index entries](decisions/tiering.md) | Current, with the next three |
| [The archive has an identity, and every replica reads an object whole](decisions/archive-verification.md) | Current |
| [A new timeline waits before it deletes, and searches for missing records](decisions/archive-histories.md) | Current |
| [A late fetch is refused, but its reads go on](decisions/archive-fetches.md) | Current |

### Damage

| Decision | Status |
|---|---|
| [The scrub](decisions/scrub.md) | Current |
| [Damage in the log](decisions/log-damage.md) | Current |
| [Damage in the store](decisions/store-damage.md) | Current |
| [Tying a record to its stream and offset](decisions/record-identity.md) | Current |
| [Damage beside a replica without proof](decisions/damage-without-proof.md) | Current |

### Retention and the cleaner

| Decision | Status |
|---|---|
| [Retention and the cleaner](decisions/retention.md) | Partly current. Its cleaner is superseded by [cleaner-segments](decisions/cleaner-segments.md). |
| [Where retention rules are kept](decisions/retention-rules.md) | Current |
| [Finding what retention trims](decisions/retention-index.md) | Current |
| [Expiry of idle streams](decisions/idle-expiry.md) | Current |
| [The cleaner frees any segment](decisions/cleaner-segments.md) | Current |
| [A cleaner that keeps up with small records](decisions/cleaner-throughput.md) | Partly current. Its index scans are mostly superseded by [cleaner-counts](decisions/cleaner-counts.md). |
| [The cleaner counts live bytes as the index changes](decisions/cleaner-counts.md) | Current |
| [The cleaner appends its copies in bursts](decisions/cleaner-bursts.md) | Current |
| [Erasure compares two counts per segment](decisions/erasure.md) | Current |

### Membership and placement

| Decision | Status |
|---|---|
| [Forming a cluster exactly once, and without a storm](decisions/bootstrap.md) | Current, and extended by [stated-identity](decisions/stated-identity.md) |
| [A node's cluster is stated, and never inferred](decisions/stated-identity.md) | Current |
| [Copies of a cluster or a node, and changed addresses](decisions/copies-and-addresses.md) | Superseded by [stated-identity](decisions/stated-identity.md) |
| [A node at a new address needs a majority that has not moved](decisions/unconfirmed-moves.md) | Current |
| [Placement and moves](decisions/placement.md) | Partly current. Its choice of moves is superseded by [ring-restoration](decisions/ring-restoration.md). |
| [Moves that never cost a copy](decisions/replica-moves.md) | Current |
| [Moves restore the ring](decisions/ring-restoration.md) | Current |
| [A partition map replaces the partition count](decisions/partition-map.md) | Current |
| [A split drains its partition, and creates two new ids](decisions/partition-splits.md) | Current |
| [Recoveries that meet a finished split](decisions/splits-after-recovery.md) | Current |
| [How many partitions a cluster has](decisions/partition-count.md) | Current |
| [Placement keys](decisions/placement-keys.md) | Current |
| [Spreading connected clients over the gateways](decisions/gateway-balance.md) | Current |
| [Planning and status on a worker](decisions/control-worker.md) | Current |
| [Costs at 1,000 nodes](decisions/thousand-nodes.md) | Current |

### Failures and overload

| Decision | Status |
|---|---|
| [Failure detection and routes](decisions/failure-detection.md) | Current. Under congestion, [repeated-messages](decisions/repeated-messages.md) extends its timeouts. |
| [Failover under load](decisions/failover.md) | Current |
| [The backlog of a failover](decisions/failover-backlog.md) | Partly current. Its windows are superseded by [windows-under-overload](decisions/windows-under-overload.md). |
| [Planned changes of leadership](decisions/leadership-handover.md) | Partly current. Its preloading of classes is superseded by [warm-up](decisions/warm-up.md). |
| [Leaders leave slow nodes](decisions/slow-nodes.md) | Superseded by [node-delay](decisions/node-delay.md) |
| [One measure of a node's delay](decisions/node-delay.md) | Partly current. Its rules for an overload are superseded by [stable-shedding](decisions/stable-shedding.md). |
| [CPU wait and packet loss](decisions/cpu-wait-and-loss.md) | Partly current. Its limits are superseded by [stable-shedding](decisions/stable-shedding.md). |
| [Shedding that does not feed itself](decisions/stable-shedding.md) | Current |
| [Leaderships follow the load](decisions/leader-load.md) | Current |
| [A warm-up before the first leadership](decisions/warm-up.md) | Current |
| [Growth under load](decisions/growth-under-load.md) | Current |
| [Overload](decisions/overload.md) | Partly current. Its budget is superseded by [destination-limits](decisions/destination-limits.md). |
| [Limits per destination, and fair queues at the gateway](decisions/destination-limits.md) | Partly current. Its windows are superseded by [windows-under-overload](decisions/windows-under-overload.md). |
| [Windows under overload](decisions/windows-under-overload.md) | Current |
| [Timers that repeat messages](decisions/repeated-messages.md) | Current |
| [Refused requests back off](decisions/overload-backoff.md) | Current |
| [What a client does in and after an outage](decisions/outage-containment.md) | Current |
| [An outage lasts while its probe is in flight](decisions/outage-detection.md) | Current |

### Sessions and threads

| Decision | Status |
|---|---|
| [Sessions report losses and do not retransmit](decisions/session-resets.md) | Current |
| [One connection per node pair, also while connecting](decisions/pair-connections.md) | Current |
| [A relayed session is a tunnel](decisions/relay.md) | Current |
| [Typed messages between nodes](decisions/typed-messages.md) | Current |
| [Small commits pass a long message](decisions/long-messages.md) | Current |
| [Coalescing: an interval per session](decisions/coalescing.md) | Partly current. Its intervals are superseded by [cycle](decisions/cycle.md). |
| [Busy loops run on a cadence](decisions/loop-pacing.md) | Superseded by [cycle](decisions/cycle.md) |
| [One protocol thread, and why a node still has several loops](decisions/duty-cycle.md) | Superseded by [cycle](decisions/cycle.md) |
| [One cycle, and loops that share threads](decisions/cycle.md) | Current |
| [Idle cores buy latency](decisions/headroom.md) | Current |
| [The highest rate of three nodes](decisions/highest-rate.md) | Current |
| [Small buffers from a stack](decisions/buffer-reuse.md) | Current |
| [One class for a loop's buffers](decisions/buffer-class.md) | Current |

### Memory

| Decision | Status |
|---|---|
| [One plan and one pool for the heap](decisions/memory-plan.md) | Current |
| [Large buffers wait for direct memory](decisions/direct-memory.md) | Current |
| [One budget type, and bounds on follows and fetches](decisions/budgets.md) | Current |
| [Budgets for client buffers](decisions/client-buffers.md) | Current |
| [A partition's memory, in bytes](decisions/memory-in-bytes.md) | Current |
| [A stream's metadata stays in the store](decisions/omitted-stream-state.md) | Current |
| [The memory of catch-up, repair and snapshots](decisions/transfer-memory.md) | Current |
| [Memory at both ends: 200 MB, and 3,000,000 streams](decisions/small-nodes.md) | Current |

### Clients and HTTP

| Decision | Status |
|---|---|
| [Client protocol 2](decisions/client-protocol-2.md) | Current |
| [Client connection: spreading and silence](decisions/client-connection.md) | Current |
| [Client retries: order without storms](decisions/client-retries.md) | Current |
| [A dropped transaction stops its sender](decisions/stopped-senders.md) | Current |
| [Client delivery: batches, blocked handlers and one budget](decisions/client-delivery.md) | Current |
| [A closing client reads its socket](decisions/close-resumes-reading.md) | Current |
| [`append` copies its data, and checks its text](decisions/append-copies-its-data.md) | Current |
| [Compression](decisions/compression.md) | Current |
| [Python client: the same guarantees on one slow thread](decisions/python-client.md) | Current |
| [One set of scenarios for three clients](decisions/shared-client-scenarios.md) | Current |
| [Python: forks, other threads, and functions that require a coroutine](decisions/python-misuse.md) | Current |
| [The TypeScript client speaks the binary protocol](decisions/typescript-client.md) | Current |
| [HTTP: a bridge, not a second gateway](decisions/http.md) | Current |
| [HTTP libraries that resend a commit](decisions/http-resends.md) | Superseded by [http-commits-need-keys](decisions/http-commits-need-keys.md) |
| [Every HTTP commit needs an idempotency key](decisions/http-commits-need-keys.md) | Current |
| [Where the results of a waiting HTTP batch are kept](decisions/http-batch-results.md) | Current |
| [Order holds within one HTTP request](decisions/order-of-http-requests.md) | Current |
| [A status page for the whole cluster](decisions/cluster-status-page.md) | Current |
| [The data commands](decisions/command-line.md) | Current |

### Security

| Decision | Status |
|---|---|
| [Credentials and TLS](decisions/security.md) | Current |
| [Nodes prove the secret instead of sending it](decisions/secret-proofs.md) | Current |
| [Making a revocation hold at stale nodes](decisions/revocation.md) | Current |
| [A restore or a recovery of the controller suspends all tokens](decisions/token-suspension.md) | Current, and extended by [restore-detection](decisions/restore-detection.md) |
| [Tokens expire by cluster time](decisions/token-expiry.md) | Current |
| [Quotas: gateways refuse, and the controller keeps the balance](decisions/quotas.md) | Current |
| [HTTP viewers have a limit of their own](decisions/viewers.md) | Current |

### Code, formats and packaging

| Decision | Status |
|---|---|
| [Modules and the archive](decisions/layout.md) | Current |
| [The server's packages](decisions/server-packages.md) | Current |
| [Format level 2, and when a directory gets its number](decisions/format-level-2.md) | Current |
| [Tagged formats, pinned layouts and version ranges](decisions/tagged-formats.md) | Current |
| [Opening the data of release 0.1.0 under the one-round protocol](decisions/upgrade.md) | Current |
| [The launcher and the JVM options](decisions/launcher.md) | Current |
| [Settings and name lists that silently meant something else](decisions/settings-syntax.md) | Current |
| [Packaging: one launcher for a checkout and an archive](decisions/packaging.md) | Current |
| [Running on Kubernetes](decisions/kubernetes.md) | Partly current. Its Job of `init` and its rolling update are superseded by [stop-signals](decisions/stop-signals.md). |
| [When a node may stop](decisions/stop-signals.md) | Current |

### Tests and benchmarks

| Decision | Status |
|---|---|
| [The simulator](decisions/simulator.md) | Partly current. Its switches for safety rules are now the patches in `testing/mutations`. |
| [Known failures as tests](decisions/known-failures.md) | Partly current. Its switches for safety rules are now the patches in `testing/mutations`. |
| [An open-loop load with bounded memory](decisions/benchmark-load.md) | Current |
| [Checking every record without keeping the history](decisions/benchmark-check.md) | Current |
| [Faults and measurements on real processes, without root](decisions/benchmark-faults.md) | Current |

## Measurements

[The performance page](../docs/reference/performance.md) has the current figures.

### Speed since release 0.2.0

- [Where the time goes](measurements/where-time-goes.md)
- [Delivery after a kill, a pause and the loss of a majority](measurements/failover-after-the-speed-fixes.md)
- [The main job on 48 machines](measurements/main-job-on-48-machines.md)
- [Release 0.3.0 beside earlier releases and Kafka](measurements/release-0-3-0.md)
- [Against 0.2.0 and Kafka](measurements/against-0-2-0-and-kafka.md)
- [A regression on 12 nodes, the slow window on 3, and the highest rate](measurements/cpu-regression-and-limits.md)
- [The cycle on 48 machines](measurements/cycle-on-48-machines.md)
- [CPU per exchange on three nodes](measurements/three-node-cpu.md)
- [Machines of one core](measurements/one-core-machines.md)
- [Mixed retention on nearly full disks](measurements/nearly-full-disks.md)
- [Each feature through each interface](measurements/interfaces.md)
- [Figures that left the performance page](measurements/earlier-figures.md)

### Speed of earlier releases

- [The baseline](measurements/baseline.md)
- [Speed on one machine](measurements/speed.md)
- [CPU time per exchange](measurements/cpu-per-exchange.md)
- [Side by side](measurements/side-by-side.md)
- [Away from the tuned point](measurements/other-loads.md)
- [Runs on separate machines](measurements/separate-machines.md)
- [The cost of the retention index](measurements/retention-cost.md)
- [What the fixes of 0.2.0 cost in speed](measurements/cost-of-the-fixes.md)

### Reference points

- [Kafka under the same load](measurements/kafka.md)
- [The roofline](measurements/roofline.md)

### Audits and reviews, all by models

- [Audit of the promises](measurements/audit.md)
- [Audit of the release with one-round commits](measurements/release-audit.md)
- [Audit of release 0.3.0](measurements/audit-0-3-0.md)
- [Contradictions in the manual of 0.3.0](measurements/contradictions-of-0-3-0.md)
- [A power loss of 48 machines](measurements/power-loss-on-48-machines.md)
- [Checks of release 0.3.1](measurements/checks-of-0-3-1.md)
- [The speed of release 0.3.1 after its later fixes](measurements/speed-of-0-3-1.md)
- [The first fixes of release 0.3.1](measurements/first-fixes-of-0-3-1.md)
- [Checks of release 0.2.0](measurements/release-checks.md)
- [Review](measurements/review.md)
- [Review of changed tests](measurements/review-of-changed-tests.md)
- [Review of the tests that changed with the fixes of latency and overload](measurements/review-of-tests-after-the-speed-fixes.md)
- [Review of the replaced cases](measurements/review-of-replaced-cases.md)
- [Review of the tests that release 0.3.1 replaced](measurements/review-of-replaced-tests.md)
- [Three mistakes of the simulator](measurements/simulator-mistakes.md)
- [The cost of a seed](measurements/simulator-speed.md)
- [Fault cases on an overloaded machine](measurements/fault-cases-on-a-busy-machine.md)

## Bugs

Each file describes one bug, with its cause and its fix. They are sorted by area: [archive](bugs/archive/), [backups](bugs/backups/), [clients](bugs/clients/), [commands](bugs/commands/), [commits](bugs/commits/), [http](bugs/http/), [membership](bugs/membership/), [memory](bugs/memory/), [reads](bugs/reads/), [recovery](bugs/recovery/), [security](bugs/security/), [sessions](bugs/sessions/), [storage](bugs/storage/), [testing](bugs/testing/).
