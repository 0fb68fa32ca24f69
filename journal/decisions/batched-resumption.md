# Resumed follows and snapshots in batches

## Problem

Since [positions name their record](positions.md), each resumed follow sent its own `START_FOLLOW`. Resuming 40,000 took up to twice as long as in release 0.2.0, and a client with a [placement key](placement-keys.md) resumes all its follows at each move.
In a profile of opens, resumptions and closes, 70% of the loops' samples were on the gateway's one loop, mostly in the tables and codecs of single requests. The Java client also sent only 512 opens every 2 ms, which alone takes 0.16 s.

A `stat` of several streams had become [a snapshot](stat-and-listing-snapshots.md), with two requests per stream and two waits for a busy one.

## Follows

`SUBSCRIBE` carries the position. The leader answers with one bit: whether its branch and its stamp in memory are exactly the client's. The gateway then repeats the client's history. Every other case still takes `START_FOLLOW`,
so only `PositionChecker` refuses a position. `RestoreTest` fails without the comparison of stamps.

Each cell has the medians of `tandem bench follows --scenarios timing`, in seconds, from alternating runs. The first three rows shared a busy machine.

| Version | Open | Resume on the same node | Resume on another |
|---|---|---|---|
| 0.2.0 | 0.21, 0.20 | 0.18, 0.19 | 0.18, 0.18 |
| A request per follow | 0.21, 0.25 | 0.30, 0.33 | 0.25, 0.27 |
| Batches, and bursts of 1,024 | 0.26, 0.29 | 0.20, 0.20 | 0.15, 0.16 |
| 0.2.0, on an idle machine | 0.20, 0.19, 0.21 | 0.19, 0.18, 0.18 | 0.18, 0.18, 0.18 |
| Batches, and 1,024 only for resumptions, on that machine | 0.28, 0.23, 0.23 | 0.19, 0.15, 0.18 | 0.15, 0.13, 0.14 |

Larger bursts seemed to slow first opens, so those kept 512. The batches and the bursts were not timed apart. The first resumption of a process runs uncompiled code, and takes 0.25 to 0.29 s.
On the same node the old connection's 40,000 `UNSUBSCRIBE` messages share the loop; they are not batched. First opens miss the target of 0.15 s, and are about 15% slower than in the release.

After a split, the gateway ends all follows of the partition retryably. Both clients took that for a refusal, waited 64 to 128 ms, and began with 16 follows. A follow that had opened now reopens at once.

## Snapshots

The first phase needs no states, only the wait and a timestamp, so it is one request per 128 streams of a partition. The second phase returns the branch, and the stream's last stamp replaces the first phase's offset as its hint.

Its timestamp was the leader's clock, which covers the proposals that arrived during the first wait, so a busy stream waited again. It is now the partition's newest change.

The medians are in ms, from the Python client on 3 nodes, in two alternating rounds. Four writers appended to all 8 busy streams.

| Version | 30,000 idle streams | 8 idle | 8 busy |
|---|---|---|---|
| 0.2.0 | 156, 158 | 2.2, 2.2 | 5.9, 5.9 |
| Two requests per stream | 244, 244 | 3.7, 3.7 | 8.3, 8.2 |
| A batched first phase | 200, 214 | 2.9, 3.7 | 8.8, 8.4 |
| Also the newest change, with the cycle merged meanwhile | 225, 221 | 3.0, 3.0 | 6.1, 5.9 |
| 0.2.0, an hour later | 168, 184 | 2.0, 2.1 | 6.8, 6.6 |
| Also fewer rounds in the first phase, beside that | 214, 211 | 3.0, 2.5 | 5.9, 7.8 |

The first phase took its streams 4,096 at a time, and so needed nine rounds for 30,000. That limit now applies per partition. A wide `stat` remains 15 to 27% slower than in the release, and a small idle one keeps its second round trip. The second phase is not batched, because one stream's cursors can take megabytes.
