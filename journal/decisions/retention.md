# Retention and the cleaner

## Problem

All partitions of a node share one log, which can only be freed from its start. Retention is per stream and
must be the same on every replica.

## Retention

| Option | Verdict |
|---|---|
| A replicated timestamp floor per rule; first offsets derived from it on demand | No per-stream operations. But "trimmed" would have two definitions, and every `stat`, follow, snapshot and cleaner run would have to read the index to find a first offset. |
| The leader logs ordinary trims (chosen) | One definition. It costs an operation per trimmed stream per pass, and sees only checkpointed records, so retention lags by a checkpoint. |

[retention-rules.md](retention-rules.md) says where the rules are kept and how a size limit spans partitions, and
[retention-index.md](retention-index.md) how a leader finds what to trim.

## The cleaner

The first rule considered was to free the longest prefix that is at most 10% live. Under steady retention
that always reaches into the live region: after 1 GB of garbage it would copy 110 MB that is about to expire.
The cleaner instead maximizes the bytes freed minus eight times the bytes copied, which stops at the edge.

Moving a record and repairing one are the same operation: append a copy, wait for its fsync, rewrite the index
chunk. Rebuilding a whole node for one damaged record was rejected: if two replicas each had one unnoticed bit
flip, the rebuild of the first would discover the second and take the majority away.
