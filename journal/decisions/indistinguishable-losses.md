# Losses that no node can tell from a normal run

Superseded by [the second review of these cases](majority-without-evidence.md).

## Problem

Nine fault cases in the section `loss` stay open. Each takes at least two faults, or a fault and an operator's mistake. For each, we looked for an input
that differs from a run in which the same nodes must serve. This argument is ours, and no test can prove it.

| Case | The run with the same inputs | What a fix would have to give up |
|---|---|---|
| `lost_nodes_keep_serving --members-stopped` | Two of three nodes restart while the third is down | Serving with a majority |
| `lost_nodes_keep_serving --move-before-recovery` | One node's backup is recovered elsewhere as a test, while the other two restart | If the survivor told the lost addresses, that test would stop the original |
| `copy_on_removed_machine --moved-node` | A node of the copy starts late, from the same bytes and with the same join list | Starting a copy, or moving a cluster, one node at a time |
| `copy_on_removed_machine --empty-node` | An operator adds a node to the copy | Joining through one address |
| `old_disk_of_first_node --reboot` | A cluster of one node reboots | Such a cluster would need an operator after every reboot |
| `machine_snapshot --same-inode`, both modes | B crashed before the commits, and A restarted its process | Serving after a process restart while one replica is down. A resumed process would still be missed. |
| `vanished_tail --reboot` | The power failed during a write that nobody had acknowledged | See below |
| `restore_follow --revert-continuity` | All processes restart | See below |

## Fixes that are possible in part

We designed these and built none.

**A second synced write before each acknowledgement** would tell a damaged last batch from a torn one. It doubles the syncs on every commit's path. It still misses
two disks that are both rolled back, so it covers only damage to the same last batch on two of three disks, within the moment before the log marks that batch, and followed by two reboots.

**A new timeline whenever all replicas of a partition restart** would end the follows after a revert of stopped nodes. It misses a revert of running ones. A
position stays valid for a limited number of [timelines](timelines.md), so ordinary restarts would then end the follows of clients that have lost nothing.

## Review

An independent tester (a model) compared the table with the scripts and the code, and staged nothing new. The argument holds for `--members-stopped`, both cases of
`copy_on_removed_machine` and `old_disk_of_first_node`. For the others there is evidence that no node uses:

| Case | Unused evidence | What a fix from it would miss |
|---|---|---|
| `restore_follow --revert-continuity` | A follow that reconnects early claims 20 records of a stream that has 10, which no restart causes. `ClaimChecker` compares them only for an ended timeline. A running client also knows its last record's timestamp. | The count misses a stream that has grown again. The timestamp misses stored positions and released clients. |
| `vanished_tail --reboot` | A torn write loses whole sectors. Here the batch has a valid seal, and its record is one bit away from its checksum. | Damage to a whole sector, and two rollbacks |
| `lost_nodes_keep_serving --move-before-recovery` | The operator has named the lost addresses. Beside a test copy, the survivor's old address usually still answers. The runs are equal only if that node is down too, and we then prefer the original's availability. | Lost nodes that the survivor cannot reach |
| `machine_snapshot --same-inode` | None in the script. A real hypervisor may offer a [generation id](../bugs/recovery/restored-continuity-file.md). | Hypervisors without one |

Two of these have since been narrowed: recovery [corrects one bit](../bugs/storage/flipped-bit-in-last-batch.md), and a running follow
[sends its last timestamp](../bugs/recovery/follow-skips-after-revert.md). Those entries say what each still misses.

## Decision

The cases stay in `cases.txt` as expected failures, and in the README's known issues with the step that avoids each.
