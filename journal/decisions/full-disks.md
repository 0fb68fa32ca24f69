# Full disks and the limit on open files

## Disks

In release 0.1.0, commits without a payload were exempt from `DISK_FULL`. Two consumers that stored their cursors used up a reserve of 128 MiB in about a minute,
and the nodes then exited at every start. Now every commit is refused, and only trims, deletes and retention may use the reserve.

A reserve that is only a threshold does not protect against other programs, so a part of it is allocated as files. Releasing all of them in a running node was
rejected: a program that is still writing takes that space too, and nothing is left for the start.

A follower used to refuse every payload below half of its reserve. One entry in flight then kept it from ever reaching the delete that would free its disk. It now
takes a backlog that fits in half of its free space.

A leader checked its disk only when it admitted a transaction. In one seed the disk filled after that, and the leader appended 430 KB of queued entries until it
stopped. Below half of the reserve, a leader with a queued payload now resigns. That drops the queue, and the retries get `DISK_FULL`. Waiting for space was
rejected, because the trim that frees it would be behind the queue.

Three real nodes on 400 MiB of tmpfs each held 200 MiB of records. Another writer filled their disks twice, which stopped them, and again before their restart.

| Version | Result after the restart and a `delete` |
|---|---|
| First | Two nodes freed their space. The third had 7 MiB free, which left its cleaner no copy budget, and had freed nothing after 71 s. |
| The budget also counts segments that are allocated but unwritten | Writable after 5 s, with 15 MiB and with 7 MiB free on every node |

Not solved:

- The cleaner frees only a prefix of the log that is at least half garbage, so trims that free less can still use up the reserve. Copying at any cost was rejected by
  arithmetic: the padding of each run's syncs can exceed what it frees.
- A compaction of the store that is larger than the released files has no room. That case was not tested.

## Descriptors

4,096 idle connections stopped a node with a limit of 4,096 open files, at its next open of a data file. Retrying failed opens was rejected, because RocksDB opens files too.
The limit is now divided at the start, and storage keeps its share. Both ports count sockets on the accepting thread, because the older checks ran on the loop that
serves a connection, and sockets could pile up in front of it. With limits of 4,096 and 1,024, as many idle connections now stop no node.
