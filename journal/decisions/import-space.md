# A snapshot's space

## Problem

A node that returns to disks that are 75% full imports up to eight snapshots at once, beside its old replicas. It runs into its reserve, and the cluster refuses commits until the cleaner has caught up.
`storage/snapshot_fills_disk.py` once found half of the snapshots still missing after 60 s.

## What was built

The commit "Reserve a snapshot's space before its import starts" sends each snapshot's size with its chunks. An import waits until that fits above the reserve, and waiting imports raise the cleaner's pressure.
One starts anyway once the cleaner has twice freed all that it can.

| Observation in the simulator | Cause |
|---|---|
| On a wiped node with a small disk, one of four slow transfers started again four times and did not finish in 40 s | The sender's export is open while the receiver waits, and uses up its budget of pinned log. Imports without an old replica were then exempted. |
| The cleaner stalled with seven of twelve replicas replaced | A waiting import pinned the log from its start. The pin was then moved to the grant. |
| The disk was still nearly full in 7 of 40 samples | Each replaced replica is a twelfth of every segment, so the first ones free nothing that is worth copying, and the next import starts anyway. The copies also need space before they free any. |

So it added waits and did not remove the refusals, and the next commit reverts it. A design that could work discards all outdated replicas at once when space is short, which frees whole segments without copies.
It gives up copies of permanent records that a second failure might need, and was not built.

With the [faster cleaner](cleaner-throughput.md) alone, the case passed four times of four, at a load of 50 to 100 on the machine's 32 cores. The rebuild took 19 s in one run, and 34 to 38 s in two others. One ended inside the reserve, so the case stays open.

With the [counts of live bytes](cleaner-counts.md) and earlier checkpoints it passed once more, with no abandoned import, and ended at 880 of 1,024 MiB. Nothing keeps an import out of the reserve yet.

## The cleaner's priority

With [bursts](cleaner-bursts.md), on 18 cores at a load of 50 to 90, the case passed four times of five. The rebuilds took 24 to 42 s. In the fifth run all 48 snapshots were installed after 60 s, but the disk was still inside its reserve.
So the cause is probably the cleaner's speed and no deadlock: with 15% of slack it copies the outdated replicas about three times, on threads of low priority. A full disk's cleaner now has the priority of commits.
The case then passed six times of six, in 27 to 47 s, at the same load. Those ranges overlap, and an import can still enter the reserve, so the case stayed open.

## Taking turns

An import that no quorum needs now stops a quarter of the reserve's size above the reserve, and raises the cleaner's pressure to its maximum while it waits. The figures are from `LogCleanerTest`, whose returning node has 65% of its quota in 12 or 48 old replicas.

| Step | Result |
|---|---|
| None | Both sizes enter the reserve. |
| Wait above the reserve | 12 replicas entered it after 42 s, and 48 took 90 s with 15 abandoned imports. Eight unfinished imports held all the slack, so the cleaner copied 8 MB to free 0.6 MB, and its copies were behind their pins. |
| And only the oldest import writes while space is short. The others pin nothing until their first part. | No snapshot was installed in 169 s: the waiting imports' parts held the whole memory budget. |
| And a waiting import holds one part, and the next in turn asks for its refused chunks at once | Steady progress, but a step of the cleaner still entered the reserve. Its batches were up to 192 KiB beside a margin of 512 KiB. |
| The same with batches of up to 48 KiB | Neither enters the reserve. They take 47 and 33 s, with one abandoned import. |

So the cleaner's own copies can still touch the reserve briefly if single batches are large beside it. The first attempt above failed because the next import started anyway. Now an import with an old replica never does: after 10 s without progress it discards that replica, as before. One without enters the reserve only after two runs of the cleaner have freed all that they could, so a disk that really is that full still gets its replicas.

On real processes, `snapshot_fills_disk.py` ran twice with this, at a load of about 100 on 32 cores. All 512 commits at its end succeeded both times, and no import was abandoned. But the first run had only 19 of 48 snapshots after its 60 s. The second was allowed more time, and was healthy after about 110 s, with 848 of 1,024 MiB in use. **So the case stays open, now for the rebuild's time.** The earlier code was not run at that load, so the cost of the turns is not known; it had taken 27 to 47 s at a load of 50 to 90. Discarding the old replicas of the waiting imports at once would save most of the cleaner's copies. It was not built, because it gives up copies earlier than necessary.
