# Reads waited for their leaders on the shared client

An independent tester (a model) found two regressions of the fix in [bugs/http/http-reads-take-all-clients.md](http-reads-take-all-clients.md).
With half of `http-max-clients` in use, abandoned reads of a partition without a leader blocked the reads of healthy streams, and a token with
`--max-connections 1` got 503 for every read.

Both came from the `stat` with which such a read waited on the shared client. Nothing cancelled it when its caller left, and the shared client counted as a second connection.

That wait is gone. A call takes its own client at once, and closing its socket cancels everything. When no client is free, a new call replaces
one whose response has not started. The oldest quarter of those is exempt, because under overload each call would otherwise be replaced before it starts.
A wait on the routing table was rejected, because it does not see streams in doubt.

`FollowTest.waitingReadsUseOnlyTheirOwnClients`, `FollowTest.readOnABusyNodeTakesOneConnectionOfItsToken`, `edge/abandoned_reads_block_http.py` and
`edge/busy_node_refuses_limited_token.py` show it. The cost is that waiting reads beyond the limit get 503 instead of a longer wait.
