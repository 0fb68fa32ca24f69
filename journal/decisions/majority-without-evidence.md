# A majority that has no trace of the newer state

## Problem

Three kinds of loss stayed open with [the argument](indistinguishable-losses.md) that their inputs equal those of a run that must serve. A reviewer (a model) that had not written
the argument tried to refute it. The test for a fix was that it keeps the other promises: a majority commits while one node is down, also after a process restarts, and safety uses no clock.
A, B and C are one partition's replicas. The attempts are arguments, unless a result is given.

## Lost nodes: C is recovered alone, and A and B return

| Attempt | Result |
|---|---|
| A restarted node serves only after every member has answered | A and B may only have been paused or cut off, and never restart. It would also stop a partition at each restart during an outage. |
| A majority serves without C only for a lease, which `recover` waits out | The lease would have to expire while C is merely dead. It also needs clocks. |
| `recover` needs a vote of the old majority | That is an ordinary change of members. The command exists because there is no such vote. |
| Clients remember the highest recovery number, and refuse older nodes | It protects only a client that has seen the new cluster, which is then connected to it anyway. Not built. |
| An external lock service, or power fencing | It works, but then that service is the majority. |
| **The members call the lost addresses** | The argument falls in part. It had rested on a copy that is recovered as a test, and would then stop its original. A copy now has its own identity. |

The argument stands while no member can reach the lost nodes, and for the time until the next call.

## Machine snapshot: A is reverted with its memory, B is away, and C is behind

| Attempt | Result |
|---|---|
| Every process start gives up its proofs | A resumed process does not start. It would satisfy our script, which restarts one, and remove no cause. |
| Give up proofs when the wall clock jumps against the monotonic one | The guest's clock can be corrected after it has served, or never. |
| The hypervisor's generation id | Not every machine has one, and the node could answer between the revert and the notification. |
| Election and commit quorums that share two replicas | With three replicas one of them is all three, so one dead node stops the partition. With five, the second failure would. |
| Clients carry the last entry that they have seen | A client's position is that evidence, and it fails. A new client has none. |
| Nodes outside the group remember A's log position | They do already. In this run no node that has seen the later state is up. |
| A follower saves every tail that it truncates, in case it was committed | After a crash of all nodes under load, followers often truncate entries that their leader had sent but not synced. An alarm that cannot tell the two apart detects nothing. |

The argument stands.

## Vanished tail: A's last write is damaged, B is rolled back, both reboot, and C is behind

| Attempt | Result |
|---|---|
| Take a batch with a valid seal, or damage inside one sector, for synced | A torn write can store its last sector first. The second rule needs atomic sectors. Neither helps if both disks are rolled back, which leaves the bytes of a run without the commit. |
| A second synced write before each acknowledgement | The same gap, for twice the syncs. |
| Acknowledge only when all replicas have the entry | One dead node stops the partition. |
| Wait for an operator after every election without proof | Every power loss would need one, who knows no more than the nodes. |

The argument stands. Two faulty disks of three are outside P1.

## Detection of lost nodes

The metadata keeps the address of each node that was declared lost, because its record is deleted after the rebuild. The controller's hosts call those addresses in each round of the member search.
The call only names the caller and its metadata version. A receiver of the same cluster then fetches the metadata, and retires itself by the existing rule. The caller logs a warning.

| Option | Verdict |
|---|---|
| Every member calls | 1,000 connection attempts per lost node and round |
| Only the controller's leader calls | No call while there is no leader, as when the members restart |
| Stop after some days | A machine can return from repair at any time |
| **Stop when a member takes the address, or at `node remove`** | Chosen. A call presents the cluster's secret, so the operator must be able to end it. |

A lost node that returns at another address is not found. Neither is one that an earlier release declared lost.

## Detection of a fork that is too old to compare

The [hash chain](log-forks.md) misses a fork if the leader has had 64 terms since, or if both sides used one term and the leader has released the entry. A snapshot then replaced the holder silently.

| Option | Verdict |
|---|---|
| Save and report every log that cannot be compared | Our plan. But every ordinary snapshot follows released entries, so each long outage would raise a false alarm, and keep copies of trimmed records. |
| Keep all hashes | At 500 entries a second that is 170 MB per partition and day. |
| Keep every 1,024th hash | It misses a fork that is shorter, which is the usual one. |
| **Compare the old replica with the staged snapshot** | Chosen. |

Both are in the store just before the switch. The snapshot must have the last record of each old stream, with the same timestamp and checksum, or have trimmed it. Otherwise the replica saves its entries, and
then installs the snapshot. That costs one lookup and two index reads per stream, in pages on the store worker, and nothing for an empty replica. The partition does not stop: the
other side has served for long by then. The comparison also reports the snapshot of an [inconsistent leader](halted-replicas.md).

It [also compares](../bugs/recovery/split-hides-fork.md) the other changes of each stream. A holder that has been replaced gets no snapshot, and [sends its last records to the leader](../bugs/recovery/split-hides-fork.md) instead.

A line in the node's log was the only report of saved entries. `status` now warns while `tandem.forked/` exists.

## Tests

`LogForkTest` has the old fork and a snapshot without one, and `LostNodeReturnTest` the calls. `lost_nodes_keep_serving.py --old-join-list`, `machine_snapshot.py --same-inode` and `vanished_tail.py --reboot` assert the detection.

Two more scripts had expected more than is true. `two_old_disks.py` now asserts the wait, and then every record. `trust_disk_expires_commits.py` asserts that each outcome is true, and that a retry stores no duplicate.
With `--damage`, the first served in 2 of 3 runs. Idle partitions log an age mark every 10 s, and one after the damage rightly ends the suspicion, so the script now starts just after a mark.
