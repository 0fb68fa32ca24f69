# The cleaner counts live bytes as the index changes

## Problem

On [48 machines](../measurements/cycle-on-48-machines.md), size retention with two minutes of history added about 70 µs of CPU to an exchange of 160. Most of that was the cleaner's scan of the whole index.
A longer pause had since reduced it to a constant share of a core, but the cost still followed the index. A profile showed a second cause: nearly every run scanned twice.
Partitions trim at different moments, so the segments at the edge of the retained data are almost empty for some seconds, and the cleaner copied records that were about to expire.

## Options

| Option | Verdict |
|---|---|
| The lowest live position of each partition | Enough for a single rule, and useless once one stream is permanent. |
| Counts that checkpoints, moves, imports and splits each maintain, in the store | [Rejected earlier](cleaner-throughput.md): a writer that forgets to count frees live data, and a split has to divide the counts. |
| A stored index from segments to streams | It would also remove the scan that lists a segment's records. But every checkpoint pays for it, also without retention. Not built. |
| Counts in memory, which the store derives from the chunks that are written to it (chosen) | No writer can forget to add. One that forgets to subtract only keeps a segment for longer. |

## Decisions

- **A range deletion subtracts nothing, and asks for a recount.** The counts stay valid as upper bounds, so a rebuild that replaces 48 replicas causes few scans.
- **The index lists exactly the retained records.** A partly trimmed chunk is rewritten. Otherwise the counts would depend on the streams' first offsets too, which change in other writes.
- **Checkpoints queue the trimmed streams in the store.** A queue in memory would need a limit, and a full scan beyond it. Each entry is checked against the stream's stored first offset.
- **With enough space, records move only once a quarter of the log is worth freeing.** That bounds the cost of the remaining scan per freed byte, and the edge of a steady retention never reaches it.
  The price is that up to a quarter of the log can be garbage in nearly empty segments, while space is not short.
- Nothing is counted until the first run, so a node without trims pays nothing.

## What failed

- Releasing the empty segments first, and then choosing among the rest, split ranges at their edges. The remains were not worth compacting, and a full cluster stayed full in `LogCleanerTest`. One selection now covers both.
- Dropping a part of a chunk can divide a transaction. A later page of an old listing then ended inside it, which one of 400 seeds showed. It now ends before that transaction, by the stamp of the last trimmed record.
- The store first read each deleted chunk again, to depend on no caller. Those lookups were 40% of the cost of dropping a chunk. The two callers now pass the value that they have just read, in the same job.

## Measured

Three nodes took 9,375 exchanges/s between 18,750 agents, which is each node's load in the main job, with 330 MB of retention. Each column is one run, on a machine that other jobs loaded.
The second was before the lookups were removed.

| Cores of all nodes | Before | With the counts |
|---|---|---|
| Maintenance workers, the store's thread and compactions, before the first trim | 0.05 | 0.05 |
| The same in a steady state | 0.37 | 0.17 |
| The difference, in µs per exchange at 48 nodes | 34 | 13 |
| The event loops, which show how busy the machine was | 1.31 | 0.87 |
| Moves of records in 60 s | 15 | 0 |

What remains is per trimmed stream: its checkpoint, its entry in the retention index, and its chunks.

## Moves during a split

One fault run with splits and frequent erasure left 37 untrimmed records unreadable on two nodes, and each was repaired from a peer. Reading the code gave the cause. Two more runs then repeated the loss, and a script for that cause showed it on both running nodes. Three runs after the fix had none.
The scans now cover a child that is still being built, so its chunks can differ from its parent's after one run. In the next, one write could hold the parent's chunk, which the split repeats in the child,
and then the child's chunk as it was read before. That restored old positions, whose segments were then released. A write of moved records now covers one partition only.
