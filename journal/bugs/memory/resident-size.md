# A node of 1 GB took more than 1 GB

The tester of limits (LI5) found it. After reads of large records and of much metadata, `RssAnon` stayed at 877 MiB on a node of 800 MiB.

## Cause

glibc keeps freed buffers in its arenas, and `bin/tandem` limited that only at 768 MiB or less. It also ignored a `-XX:MaxRAM` in gigabytes.

## Fix

One arena and a fixed threshold for `mmap` now apply at 2 GiB or less. The same load then peaked at 548 MiB, although other fixes have also reduced what it allocates.

## Tests

`LauncherTest.serverOptionsFollowTheMemorySize` and `limits/resident_size_exceeds_memory.py`.

## Cost

Such nodes map each large native buffer anew, which slows large transactions. That was not measured at these sizes. Larger nodes are unchanged, and their resident size was not measured.
