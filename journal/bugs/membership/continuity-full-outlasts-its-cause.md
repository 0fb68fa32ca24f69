# A full `continuity-dir` was reported after it had space again

The simulator showed it in seed 10007147 at 169d3b03.

A node could not extend its continuity file for a new replica, and a drain then moved that replica elsewhere. Only a successful extension cleared the flag, and the node never needed another.
The status therefore stayed degraded until a restart, although the file system had space.

The node now remembers the refused group, and repeats the extension whenever it reports its disk. With that change the same seed passes.
`ContinuityTest.fullMemoryIsReportedOnlyUntilItsFileSystemHasSpace` is the test.
