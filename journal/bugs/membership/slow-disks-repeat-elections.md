# Slow syncs on all nodes caused one election after another

A run of [100 processes on one disk](../../decisions/repeated-messages.md#100-real-processes) showed it, with 2,000 to 2,800 elections in every 26 s.

**Cause.** Each node compared its own oldest sync with `disk-timeout`. At 2 s it reported itself not alive and resigned, and when the sync ended it was alive again. Each election needs further syncs, so the winner resigned too.

**Fix.** A node sends the age of its oldest disk operation to its peers, once that exceeds a quarter of the timeout. `DiskTimeout` keeps each peer's highest value of the last 5 to 10 s. A disk counts as failed only if its delay is four times that of the fastest majority that one of the node's groups has without it, or 30 times the setting. A healthy cluster sends nothing. The message is new, so format level 1 keeps the fixed timeout.

| Simulated nodes; those with syncs of 3 to 4.5 s | Elections in 40 s, before | After |
|---|---|---|
| 1; 1 | 15 | 0 |
| 3; 3 | 77 | 0 |
| 7; 7 | 149 | 0 |
| 3; 2 | 44 | 0 |

| Option | Verdict |
|---|---|
| Treat a stalled log like a stalled read, which only hands over | Not built. The flag still alternates with each sync, so the leaderships would follow it. |
| The median of the peers | Not built. The lower median misses two slow disks of three. The upper one keeps a node in charge of a group whose other two members are fast. |
| Drop a peer's peak 10 s after it arrived | Built. Between that and the peer's next report its delay counted as 0, which left 19 elections in the last row. |

**Cost.** A disk that hangs among slow ones is replaced later. Beside syncs of 3 s, its leaders resigned after 22 s, and the election took another 16 s. Before, that partition had no leader after 50 s.

**Test.** `SharedDiskStallTest`. The run on real processes was not repeated.
