# A node detects a restore where it can

## Problem

[Stated identity](stated-identity.md) and [token suspension](token-suspension.md) rest on the claim that a restore in place has the same inputs as a reboot.
That is true only for a snapshot of the volume followed by a reboot. The manual's own procedure uses `cp`, and reboots nothing. So one forgotten command [revived tokens](../bugs/recovery/restore-without-set-cluster.md), although the nodes had evidence.

## Options

| Evidence | Verdict |
|---|---|
| **The continuity file has a later log position** | Chosen. It is certain, and covers every kind of restore without a reboot. |
| **A file's creation time differs from the time that it contains** | Chosen. It covers `cp`, `tar` and `rsync` to a new directory, also after a reboot. |
| **That file is created anew at each start and each stop** | Chosen later. `cp` over the existing files, and `rsync`, which skips an unchanged file, had left it consistent. It costs two syncs each time. It missed a copy of a running node that was restored after the same run had crashed. |
| **It is also created anew every 5 s, and before a change of the tokens is stored** | Chosen last. Only a copy from the last 5 s before a crash is missed, and it has every confirmed revocation. It costs two syncs each time, on a thread of its own. Their effect on commits was not measured. |
| It is created anew before each acknowledgement | It would triple the syncs of a commit. |
| A start counter on another persistent file system | It would cover a snapshot of the data volume. But the sample unit and the chart have no such writable path, so it needs a new setting, and the operator who forgets the command would not set that either. |
| The inode number | A file system can reuse it after a delete, and some change it at each mount. |
| The change time | A recursive `chown` changes it, which Kubernetes can run at each mount. |
| Other nodes' stamps of this disk | The newer disks are the ones that serve parts of transactions, and no witness contradicts them. |
| Count every reboot as a restore | A power loss would then need an operator for the tokens, and one dead node would stop all partitions. |

[An earlier decision](unconfirmed-moves.md) rejected the creation time as a guess. That holds for telling a move from a copy, where either error does harm. Here a miss leaves the old behaviour, and a false
alarm costs a confirmation of the tokens. One moved node costs nothing, because a majority that was not restored verifies its tokens.

The detection never sets the mark that accepts new addresses, because that would let an unprepared copy start.

A missing file alone counts as no copy, because otherwise the upgrade from 0.3.0 would suspend all tokens. A backup of that release counts as one if its `metadata` was created over a minute after its last write, as it is after `cp -a`. So does one [that has overwritten the files](../bugs/recovery/restore-over-existing-files.md#backups-of-release-030). A restore of such a backup without its times is missed. The file is written at every format level: release 0.3.0 ignores it, and its name
passes that release's check for foreign files. Where the file system has no creation times, the JDK reports the modification time, so the file gets that time too. Only tools that drop modification times are then detected.

A snapshot of the volume followed by a reboot leaves the bytes, the file times and the memory of a power loss at the time of the snapshot. No rule on those inputs can serve after one and refuse after the other, so its three cases stay open.

## An only member

The marks do not help a copy from before the cluster grew, because it has no other node to ask. It exits instead, and names both remedies. The manual's restore has the command already,
so this affects only a directory that was copied without it.
