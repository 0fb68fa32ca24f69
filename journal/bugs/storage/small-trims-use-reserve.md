# Tiny trims used up the disk reserve

The journal had listed this as unsolved, and an independent tester (a model) staged it: 9,000 trims of one 20-byte record each, on nearly full disks. Nodes exited.

Each trim takes a sync, and so at least 4 KiB. Those blocks are garbage, but lay behind live data. [Freeing any segment](../../decisions/cleaner-segments.md) was not enough:
two nodes still exited after 5,337 trims, because the client wrote the reserve between two runs of the cleaner.

## Fix

Below half of the reserve, a node takes commands of at most a quarter of its free space after each run of the cleaner. Leaders and followers apply the same rule.
Elections are exempt. Refusing trims was no option, since a trim is what frees the disk, and a fixed rate would be too high for a node whose runs take minutes.

## Tests and cost

`LogCleanerTest.tinyTrimsDoNotUseUpTheReserve` and `storage/small_trims_fill_disk.py`. On such a disk a trim can wait for the end of the cleaner's next run.
