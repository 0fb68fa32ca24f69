# The losses that the manual called limits

## Problem

Release 0.3.0 described several losses as limits, and their fault cases counted as fixed because they asserted only a detection. A reviewer (a model) that had written none of the arguments
checked each against the code. Nothing was built for a row that says "checked argument". Its case, if it has one, is now `open` beside the one that asserts the detection.

| Id | Loss | Result | Reason | Open case |
|---|---|---|---|---|
| KN24 | A restore in place revives tokens. | **Fixed,** except for volume snapshots with a reboot | The argument was too wide: [the nodes had evidence](restore-detection.md). Files that are overwritten in place are detected too. What remains has the bytes, file times and memory of a power loss. | `restore_revives_token.py --unconfirmed --snapshot --reboot` |
| KN7 | Disks from different times serve parts of transactions. | **Fixed,** with the same exception | The same. Data from before 0.2.0 has no dependencies to compare. | `unchecked_backup.py partial --in-place --snapshot` |
| KN8 | A disk from a cluster's time with one node serves alone. | **Fixed,** with the same exception | The same | `old_disk_of_first_node.py --reboot --old-join-list --snapshot` |
| KN1, W6 | A leader answers from a wrong store. | Failed attempt | See below. | `inconsistent_replica.py --leader --strict` |
| KN15 | A bare offset skips records after a restore. | Checked argument | Once the stream has grown, offset 20 of the lost history and of the new one are the same request. Refusing offsets beyond the restored tail would refuse the new readers for good. A consistent backup restores cursors with their records, so only a recovery can leave one ahead. | `restore_follow.py --bare-offset` |
| KN2 | A machine is reverted with its memory. | Checked argument | The continuity file and the creation times revert with it, so the new detection adds nothing. | `machine_snapshot.py away --same-inode --strict` |
| KN3 | Two of three disks lose their last entries, and reboot. | Checked argument | The rolled-back disk may now know that it is a copy. But one old disk beside two that report no loss must serve, and damage to both leaves no copy. | `vanished_tail.py --reboot --snapshot --strict` |
| KN5 | Lost nodes return, and reach no member. | Checked argument | They are a majority of their own metadata, and get no message. Only a lease or fencing stops them. | `lost_nodes_keep_serving.py --members-stopped --old-join-list --strict` |
| KN6 | A copy replaces its stopped original. | Checked argument | A node that was moved with `cp` is the same files. The copy has no proof, so it loses no record by itself. | None |
| KN13 | After a recovery, the last offsets of an intact partition change. | **Fixed** | [Only overlapping records need a second round](../bugs/recovery/offset-changes-after-recovery.md). | None |
| KN14 | A recovered parent loses to its returning children. | **Fixed** | [`recover` waits for every member](../bugs/recovery/recovery-ignores-silent-split.md), and after `trust-disk` it keeps the trusted side. | None |
| KN16, W5 | A later HTTP commit overtakes a timed-out one. | Checked argument | The first request can be lost before it reaches any node, so only the second can carry the order. | `linked_http_requests_keep_order.py --strict` |
| KN17, W5 | Unrelated clients' commits are inverted. | Checked argument | The order needs a bound on clocks, or a quorum that all commits share. Each gives up another promise. | `unrelated_clients_keep_order.py --strict` |
| KN19 | A cloned client's transaction overtakes a refused one after a leader change. | **Fixed** | A transaction [names its predecessor's submit time](../bugs/commits/reused-transaction-id.md#successors-of-a-transaction-that-the-leader-has-not-seen), and its gateway adds the digest. | None |
| KN20 | A keyed request that a proxy holds past the key window is stored twice. | Checked argument | It has the bytes of a permitted reuse of the key. A time in the request helps only callers that send it, and keys that never expire need unbounded storage. See [below](#a-request-that-outlives-its-key). | `delayed_request_outlives_key_window.py` |
| KN21 | A cut HTTP/1.0 read looks complete behind a relay that hides resets. | Two attempts failed | Every prefix of whole lines is a valid body. A length needs [a second pass](../bugs/http/truncated-read-looks-complete.md#an-attempt-with-content-length) over the snapshot, a last line breaks callers, and refusing HTTP/1.0 breaks nginx's defaults. | `read_truncated_behind_nginx.py --strict` |
| KN22 | `--max-bytes` trims after a delete has made room. | Checked argument | `findSizeCutoff` counts only bytes that were stored at once, so prompter retention would have trimmed the same records. To cancel permits, a delete would have to wait for every partition's leader. | None, because no promised record is lost |

W1 consists of KN2, KN3 and KN5 to KN8.

## A request that outlives its key

A second review (a model) tried to refute KN16 and KN20, and built nothing for either.

In KN20 a node gets a request R with the key K, after K's window has ended. In one run, R is a delayed first attempt, and must be a duplicate. In another, R is the first use of K, and must be stored. The cluster has forgotten K, so it cannot tell them apart by its state. The proxy opens its connection only when it sends R, so the node's inputs are equal in both runs. A fix must therefore change the contract.

| Change | Why it was not made |
|---|---|
| Keep the keys for ever | The store would grow with every transaction, whatever the retention. A digest of 8 bytes is 100 GB a day at 150,000 a second, on each of three replicas. |
| Keep old keys in a filter of fixed size | It fills, and then refuses new keys as duplicates, which loses records. |
| Keep a key for as long as its record | The bug returns after a trim, and nothing bounds the keys without a retention rule. |
| Require the time of the first attempt, or a token from the node, in each request | It works, and the native clients do it. It breaks every HTTP caller, and a script that computes the time again at each repeat gains nothing from it. |
| Honor a `Date` header if there is one | Common HTTP clients send none, so it is a new option that closes no case. |

With the default window, the proxy must hold the request for 24 hours. A caller that needs more can add an expected offset or a cursor, which never expires.

KN16 has the same form. A run in which T1 was lost on its way gives every node the inputs of a run without T1, in which T2 must commit. The strict case has one node that has seen T1, and a node could pass it by refusing that sender until T1 is repeated. But a caller need not repeat T1, so the refusal needs a timeout, and the case's own check that another caller of the sender can commit would fail.

A third review (a model) checked both arguments against the code of 61197ada, and built nothing. A commit request still has no time and names no predecessor, and `CommitEndpoint` refuses only requests that may precede a pause of its own node. A node [now keeps timed-out commits](../bugs/http/idle-client-drops-commits.md) while their caller is silent, which removes one way to KN16. The limit on memory, a crash and a lost request remain.

## A leader with a wrong store

| Idea | Why it is no fix |
|---|---|
| Acknowledge only after a follower has applied the outcome | It costs every commit a round, and the leader's reads stay wrong. |
| A checksum over all rows, checked before a replica leads | It covers a store that was edited at rest, but a wrong row that a bug writes is summed too. Each write would have to read the old row. |
| Compare a stream's row with its index | It finds the case's deleted row, and no wrong value. |
| Replicas compare digests of their states | It shortens the time until the detection, and a leader answers between two comparisons. It may be worth building as a part of the scrub. |

The comparison with the index was then built, in 41c7bccc, and reverted. A replica compared its streams' record counts with its index when it was loaded, and was rebuilt if they differed. A restarted leader then answered rightly after a deleted row or a wrong offset. It still gave a wrong answer after a deleted cursor, and after a row that was deleted with its index entries, because each of those stores is the right one of another history. The check also read the whole index before each start could serve.

The argument stands: a replica cannot know that its own state is wrong, so only execution by a majority prevents a wrong answer.

## The open losses, checked again

A third check (by a model) compared each open loss with today's code. To verify a row, compare the inputs of the serving nodes in its two runs: their files, file times, continuity files, settings and messages. If those are equal, any rule that prevents the loss also stops the run that a promise requires to serve. No row needs only default settings and a documented procedure.

| Case | The run with the same inputs | Promise in that run | Evidence that the code uses | Result |
|---|---|---|---|---|
| `machine_snapshot.py --strict` | B crashes before the commits, and A's process goes on. | A majority commits while one node is down. | `Continuity` and `DiskRollbackDetector`. The continuity file is reverted, and the only witness is down. | It stands. The script's copy has other file times, which a hypervisor's revert has not. |
| `vanished_tail.py --snapshot --strict` | The power fails while A writes an entry that B has not received. B's disk is then rolled back. | A power loss and one old disk lose nothing, and need no operator unless the power loss has torn a write out of order. | `LossRule`, and the correction of one bit | **It had a gap** for [file copies](../bugs/recovery/vanished-last-entries.md#two-file-copies-after-a-reboot), which is fixed for two copies, and for one beside a damaged entry. It stands for volume snapshots. For damage it assumes that a torn write can leave any bytes. |
| `vanished_tail.py two-flips --strict` | The power fails on A and B during an unacknowledged write, and tears it on both. | A power loss needs no operator. | The tails' intact seals | It stands after [a failed attempt](../bugs/recovery/vanished-last-entries.md#the-same-last-entry-damaged-on-both-holders). |
| `lost_nodes_keep_serving.py --strict` | The third node is down, and nobody has run `recover`. | A majority commits while one node is down. | Any message from a member retires them, and none arrives. | It stands. The runbook's first step is to erase those disks. |
| `old_disk_of_first_node.py --snapshot` | A cluster of one node reboots. | It serves after a reboot. | `ClusterBinding.checkFileCopy` and the `join` list, which is restored too | It stands. |
| `unchecked_backup.py --snapshot` | All nodes lose power, and two stay down. | One dead node does not stop all partitions. | `RestoreDetection`. `TimelineVerifier` finds the conflict once those nodes are up. | It stands. |
| `restore_revives_token.py --snapshot --reboot` | All nodes lose power before the revocation. | Tokens work after a power loss. | `RestoreDetection` | It stands for snapshots. **It had a gap** for [files that are overwritten after a crash](../bugs/recovery/restore-over-existing-files.md), which is fixed. |
| `copy_deletes_originals_objects.py --snapshot` | The only node reboots, and its user deletes the streams. | Deleted records leave the archive within `erase-deadline`. | `Timelines.continuesTimeline` and the directory's owner. The stopped original writes nothing. | It stands. |
| `restore_follow.py --bare-offset` | A new reader has read offsets 0 to 19 after the restore, and asks for 20. | A follow starts at any offset. | None, because the request has only the number | It stands. Every client, command and HTTP response gives positions. |

The five cases with a snapshot or a revert could use an input from outside the volume. Each of these was rejected, and none was built.

| Input | Why it is no fix |
|---|---|
| `/etc/machine-id`, or the machine's UUID | A snapshot that is restored in place has the same one. A container has none of its own, and a pod changes machines in ordinary operation. |
| The serial number or UUID of the volume | A rollback in place keeps both. |
| A counter in the archive | The archive is optional, and an outage of the store must not stop a start. For the copy, the stopped original has not raised it. |
| The time since the disk's last write | A long power outage has the same gap, and safety uses no clock. |
