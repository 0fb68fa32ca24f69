# One read of 100,000 long names stopped every small node

An independent tester (a model) found that this read exhausted the heap of a 200 MB gateway. The client then repeated it at each other node.

The gateway decoded all 25 MB of names onto a heap of 50 MB, and created a request to a leader for each at once. The names now stay in their frame,
which is off the heap and is charged to the request. At most 4,096 streams of a request are outstanding.

`RequestIsolationTest.wideReadHasABoundedNumberOfRequestsAtItsLeader` and `commit/wide_read_heap.py` show it. Nine such reads at once also succeeded on three
nodes of 200 MB. The cost is a round trip for each 4,096 streams in each phase of a read.
