# A missing segment stopped a running node

## How it showed

An independent tester (a model) removed a segment under a running node. The node exited when it recycled that file, or when its writer reached it.

## Cause

Only reads and the start treated a missing file as damage. The rename of a pooled file and the writer's opening threw on a thread of the log.

## Fix

A missing pooled file is skipped. The writer creates a missing segment again, and the reader drops its descriptors, which may refer to the removed file.

## Tests

The two tests `LogDamageTest.segmentThatDisappears...` fail without the fix. The script is `testing/faults/storage/missing_segment_stops_node.py`.

## Cost and limits

The writer does not notice the removal of the segment that it has open. Those records count as damaged when they are next read from the file.
