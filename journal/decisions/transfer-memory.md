# The memory of catch-up, repair and snapshots

## Problem

Each partition had its own read-ahead, and snapshots counted parts. A node of 200 MB has a heap of 50 MB, and read 4 MiB for each partition that it led
when [a follower returned](../bugs/memory/catch-up-fills-heap.md). An entry can exceed any budget that suits such a node, and a peer can stop reading at any time.

## Options

Only the last option was built and measured.

1. **A smaller read-ahead.** It cannot be smaller than one entry, so the sum still grows with the partitions.
2. **One queue for the node.** One large entry for a stalled peer would stop all other transfers.
3. **One budget with a share per peer, for entries and snapshots.** A snapshot keeps its parts until they are imported. A receiver without disk space would then
   block the entries that carry its trims.
4. **Separate budgets** for entries, exports and imports, each an eighth of the heap.

## Decision

Option 4. `TransferBudget` grants memory before an entry is read, and gets it back once the bulk lane is no longer congested. A peer is admitted below a
quarter of the budget, and a read counts as at most half of it. So any entry can pass, and one peer always leaves room for another's entry of any size.

A granted batch waits only for the disk, the rate limit and its peer's lane. A group reads no more than its window allows, drops batches that it cannot send,
and requests one batch at a time, so that a later batch cannot hold the memory that an earlier one needs.

A loop has two export slots, so each gets a fixed share and never waits for another. A part's size is known only after its layout, so it can exceed the share.
A receiver cannot wait without keeping the bytes. Above its budget it drops the first chunk of a part, and asks for it again once it has room.

## What failed

- With the smaller window, a simulated snapshot on a slow link took about 300 s instead of under 90 s. After a second of silence the sender repeated a chunk, and then its whole window.
  Only a congested lane had suppressed that before. The sender now sends an empty chunk, and the receiver's reply says whether it has discarded any.
- In `RebuildDiskUseTest`, over eight seeds, a peer's log peaked at 1.45 to 1.57 times its normal size, instead of 1.29 to 1.37. A larger burst of the rate limit did not help,
  nor did a preference for entries or for snapshots. The cause was the export's window. With a minimum of 16 chunks the peak is 1.33 to 1.44.

## Cost

- A small node sends large entries to a peer one at a time. That test's rebuild, at a very low `catch-up-rate`, takes 59 to 66 s instead of 53 to 57 s, and 99 s with one seed.
  Real nodes were not timed.
- Two stalled peers with large entries can delay reads of over 256 KiB for the others, until one drains or its session is reset.
- A dropped part delays its snapshot by about a second. `SNAPSHOT_REPLY` has one more field.
- Each export can hold 4 MiB and one more part, however many loops there are. The default of one loop per 96 MiB of heap keeps that sum small.

## Sharing the budget between loops

The first version used a monitor, which `ArchitectureTest.stateMachinesNeverBlock` rejected: a descheduled loop could stall the others.
Changes now go through a queue, which the loop that finds it empty runs to its end.
