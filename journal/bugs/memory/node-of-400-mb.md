# A node of 400 MB took 453 MiB

The new load `overload/requests_at_limits.py` found it in its first two runs, with peaks of 453 and 418 MiB of anonymous memory.

## Cause

The launcher's options for small nodes ended at 384 MiB. Just above that, the limits add up to more than the memory: 140 MiB of heap, as much direct memory, 32 for the log's buffer and 23 for the store. Native memory tracking showed about 150 more for G1, the two compilers' code and the classes. That part does not shrink with the node.

## Fix

Up to 512 MiB a node has the serial collector, only the fast compiler, a heap of 30% and at most 160 MiB of direct memory. The same load then peaked at 379 MiB in 5 minutes.

## Tests

`LauncherTest.serverOptionsFollowTheMemorySize` and the load.

## Cost

Nodes of 385 to 512 MiB have a seventh less heap, and so smaller budgets, and slower code. That was not timed.
