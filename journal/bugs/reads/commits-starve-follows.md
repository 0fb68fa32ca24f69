# A Java client's commits kept its follows from opening

**Found by** an independent tester (a model), on real processes. A client kept 12 MB of commits pending on an uplink of 3 MB/s. Its read of one record timed out after 30 s, during which 4,182 commits succeeded.
With 200 KB pending, the read took 244 ms.

**Cause.** Commits and opens both wait for a writable connection. Commits went first, and filled it again each time. The Python client already had the right order.

**Fix.** Before it writes commits, the client sends the opens that are due. They are paced, so they cannot starve commits in turn. Swapping the two calls in `onWritable` was rejected, because a result can schedule the commits earlier.
The read now takes 3.3 s, because its frames still wait behind the sockets' buffers.

**Tests.** `FollowRecoveryTest.followOpensWhileCommitsFillTheUplink`, and `clients/commits_starve_follows.py`.

**Cost.** On a full uplink, a bulk open delays commits by the time that its frames take.
