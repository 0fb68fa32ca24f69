# A node of 400 MB took 453 MiB

The new load `overload/requests_at_limits.py` found it in its first two runs, with peaks of 453 and 418 MiB of anonymous memory.

## Cause

The launcher's options for small nodes ended at 384 MiB. Just above that, the limits add up to more than the memory: 140 MiB of heap, as much direct memory, 32 for the log's buffer and 23 for the store. Native memory tracking showed about 150 more for G1, the two compilers' code and the classes. That part does not shrink with the node.

## Fix

Up to 512 MiB a node has the serial collector, only the fast compiler, a heap of 25% and at most 160 MiB of direct memory.

The first fix had a heap of 30%, and short runs peaked at 381 MiB. The first run of 20 minutes reached 419 MiB, and a node ran out of direct memory. [Large buffers now wait](../../decisions/direct-memory.md) for that.

## Tests

`LauncherTest.serverOptionsFollowTheMemorySize` and the load.

## Cost

Nodes of 385 to 512 MiB have two sevenths less heap, and so smaller budgets, and slower code. That was not timed.
