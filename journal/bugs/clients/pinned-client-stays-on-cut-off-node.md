# A client behind a proxy stays on a node that is cut off

A review of the code found this, in both clients.

**How it showed.** A client with one pinned address, which had connected after the node's `GOAWAY`, repeated its refused commits on that connection until their timeouts.

**Cause.** A client left a refusing node only if it knew another address. Behind a proxy, the same address can lead to another node.

**Fix.** It now also connects again to its only address, once the connection is older than the silence timeout and has no unanswered commit or request.
Repeating `GOAWAY`, as the node does for readers, would also have helped older clients. It was rejected because each commit in flight would get an
unknown outcome, also those of HTTP callers, who cannot resolve it without a key.

**Tests.** `ClientConnectionTest.leavesACutOffNodeOnceItHasRefusedEveryCommit` and its Python counterpart fail without the fix.

**Cost.** A client that is pinned to the cut-off node itself reconnects about once a second while it commits.
