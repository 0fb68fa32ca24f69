# Passing read errors during a start discarded intact records

## How it showed

An independent tester (a model) made every read of the segments fail for 15 s while the nodes started. Afterwards 100 of 100 streams of a
one-node cluster read as empty, although no stored byte had changed.

## Cause

Recovery took every unreadable block for damage, and the next checkpoint moved the replay position past it. The repair of the store had the same
mistake: it replaced a store whose tables could not be read at that moment.

## Fix

Both throw `ReadOutageException` before they give anything up. The node repeats its start every second, and treats the errors as damage only once
a member answers `safe-to-stop` for it.

| Option | Verdict |
|---|---|
| Exit on any read error | One bad sector would stop a node for good. An exit after an I/O error also costs the proofs. |
| Wait on any read error until the others have a majority | Replicas with different bad sectors could no longer repair each other. |
| Wait unless the errors are local (16 blocks in a row) and repeat | Chosen. |

The repair of the store also verifies the old store again after the copy, and keeps it if it is intact by then.

## Tests

`ReplayDamageTest.readOutageDuringTheStartOfEveryNodeLosesNothing`, `LogDamageTest.readErrorThatDoesNotRepeatEndsTheRecoveryWithoutAChange` and
`StoreRepairTest.storeWhoseReadsRecoverDuringTheCopyIsKept` fail without the fix. The script is `testing/faults/answers/transient_read_errors.py`.

## Cost and limits

A node with more than 64 KiB of permanently unreadable blocks in a row needs a majority without it, or an operator. A shorter range that fails
throughout one start still counts as damage. If its partition then waits, the next start [searches the log again](rebuild-stops-at-entry-limit.md).
A repair of the store reads its tables up to four more times.
