# `stop-timeout` did not end a node whose syncs hung

## Finding

An independent tester (a model) sent SIGTERM to a node whose syncs hung. It still ran after 70 s.

## Cause

The timeout covered the handover, but not the joining of threads and the closing of files that follow it.

## Fix

`ProcessLifecycle` runs the whole stop on another thread, and ends the process when the timeout expires. For the data that is a
SIGKILL. It calls `_exit`, because `Runtime.halt` runs the exit handlers of native code, and RocksDB's handler joins its background
threads. A node that stops after a failure exits the same way. The kernel can still delay the end of a process that is blocked in a device.

## Test

`BlockedProcessTest.stopTimeoutEndsANodeWhoseDiskHangs` blocks a flush with a FIFO. On real processes:
`testing/faults/operator/stop_stalled_disk.py`.

## Cost

None was found.
