# Audit of the promises

The simulator and the benchmark check Tandem with Tandem's own client and checkers, so a misreading that
they share with the server would pass. `audit/` was written from the customer's requirements, the README,
`docs/` and the error table of `protocol/test-vectors/wire.json`, before its author read any of the code.
The author is a model, like the authors of the code.

## Design

- **Two kinds of client.** The recorder speaks `docs/protocol.md` itself, and never retries an aborted
  sequence, so each sequence has one outcome and each record names the transmission's sequence. It also
  drives what users get, because several promises depend on it: `tandem commit` and `tandem follow`, the Python
  client, and HTTP with keyed retries and resumed event streams.
- **Network namespaces, not proxies.** A proxy cannot tell which node dialed it under TLS, and acknowledges
  bytes that a real cut would not. Each node has a namespace and is routed through the recorder's, where a
  `blackhole` rule drops one direction of one link. A PID namespace ends all nodes when the recorder ends.
- **The log is what follows observed.** Two follows must agree on each offset. Permanent follows and a final
  read cover every stream to its final offset. All times come from one monotonic clock.
- **On separate machines the faults come from outside**, and are logged in a file. An injector inside the audit
  would need a remote shell and a way to cut power, both specific to one environment. The recorder does not know
  when a partition comes, so it sends 20 commits a second to every node throughout.
- **Small limits** (3 s checkpoints, 8 cached streams, 4 MiB segments, 1 MiB admission) bring checkpoints,
  cache misses and overload into three minutes at 250 transactions a second.

The faults: kill of one node and of all, graceful restart, a pause of 1 to 4 s and one of 12 s, a pause with a
kill of another node, a minority partition, all outgoing or all incoming packets of a node dropped, one link
cut, overload, a wiped disk, a rolled-back disk, damaged records, and join, drain and remove. Clients also
crash and reconnect at random. The cluster must be healthy within 90 s after each fault.

## Promises and rules

| Promise | Check |
|---|---|
| P1: acknowledged records survive a minority of crashes and lost disks, and power loss on all nodes | `P1.lost`: each acknowledgement's offsets and timestamp are in the log. `P1.divergent`, `P1.final_state`: nothing that was seen changes or disappears. |
| A damaged record is never served | `P1.corrupt`: each delivery has the stream, sender and checksum that a client sent |
| P2: all streams or none; no uncommitted data; "failed" means never written | `P2.partial`, `P2.uncommitted` |
| P2: once anyone has seen a record, a read of any of its streams includes it | `P2.stale_read`, `P2.cursor_read`: acknowledgements, deliveries and earlier reads bound each `STAT` |
| P2: a read of several streams is one snapshot | `P2.snapshot`: each end is the stream's end at the snapshot's timestamp. For the Python client and HTTP, that of the newest record read. |
| P3: one timestamp; streams sorted by (timestamp, id) | `P3.timestamp`, `P3.sorted` |
| P3: a sender's order, pipelined; an abort aborts its chain | `P3.sender_order`, `P3.chain` |
| P3: after what the client had seen, and after earlier acknowledgements | `P3.causal`, `P3.real_time` |
| P4: no gap or duplicate, across reconnects | `P4.contiguous`; `P4.start` for offset, earliest, tail and last |
| A follow from a cursor; the caught-up event of a first open | `P4.start`, `P4.caught_up` |
| P4: a trimmed offset is an error, never a skip | `P4.start`, `P4.ended`, `P4.trim` |
| P5: a retry never duplicates; keys hold across client restarts; `KEY_MISMATCH` carries the original | `P5.duplicate`, `P5.key`, `P5.key_result` |
| P6: one connection per client and per node pair | `P6.connections`, from `/proc` twice a second: no two sockets coexist for 3 s, and without a fault there are never several for 3 s |
| P6: a follow gets no more than its credit | `P6.credit` |
| P7: a stalled follow or client holds up no other | `P7.progress`: with 27 follows out of credit and a client that does not read, every commit ends and every other follow reaches the tail. The stalled client then catches up. |
| P8: a minority never commits, and refuses within 2 s | `P8.minority`, `P8.refusal`: a client ignores `GOAWAY` and sends 20 commits a second to each cut-off node |
| The rest of the cluster goes on while one node or link is faulty, or one clock is wrong | `availability`: no commit of the Java or Python client waits for 5 s. The documents give timeouts, not a bound; 5 s is several of the longest. |
| Errors under faults and overload are retryable | `P8.not_retryable`; a burst beyond the window is retried until each key commits |
| Expected offsets and cursors | `condition.offset`, `condition.cursor`; `condition.untrue` for a refusal's actual value |
| A lost or old disk rejoins as a new member, and an intact one does not | `identity.kept`, `identity.changed`, from every healthy `status` |
| No fault stops a node; SIGTERM gives exit code 0; one result per `COMMIT` | The recorder |
| TLS and tokens | `access.py`, on every node after the faults: no, a wrong and a revoked token, no TLS, a stream out of scope |
| The README's size limits; a bad request leaves the connection usable; keys survive trim and delete; delete is permanent | `contract.py`, on both sides of each limit |

## Not checked

- **That the log's direct writes are synced.** The test machines' power loss drops the page cache, but keeps
  direct writes. Half of the clusters therefore ran with a preloaded library that refuses `O_DIRECT`. The code
  that calls `fdatasync` is the same in both modes. No disk's own cache was lost.
- A failing fsync; retention; expiry of the key and retry windows. The simulator and the storage tests cover them.
- Memory per follow, bounds on queues, and P7 as a latency. The run is small; `tandem bench` measures these.
- WebSockets, record headers, `ordered: false`, five replicas, and zones.
- On separate machines, a node's exit is noticed only as ill health.

## Does it detect anything?

`audit/tests` plants 52 faults, one at a time, in a correct history; each rule has at least one. Six
`SafetyRule`s were also removed from real nodes, for one run of about 10 s of load each
(`TANDEM_JAVA_OPTS=-Dtandem.unsafe.removedRule=RULE audit/run --rate 200 --duration 1 --faults pause wipe`):

| Removed rule | Result |
|---|---|
| `PUBLISH_WAITS_FOR_LOWER_PROPOSALS` | 125 `P3.sorted` |
| `ACKNOWLEDGE_AFTER_ALL_PUBLISHED` | 1,116 `P1.lost` |
| `SUCCESSOR_ABOVE_PREDECESSOR` | 136 `P3.sender_order` |
| `EMPTY_DISK_IS_NEW_MEMBER` | The wiped node kept its id |
| `EXPECTED_OFFSET_RESERVES_STREAM` | **Missed twice**, first with only conditional writers on the stream, then with random plain appends. With an append sent right after the conditional one: 2 `condition.offset`. |
| `DECIDE_ADVANCES_CLOCK` | **Missed.** Probably all nodes' sharing one clock hides it. |

The control for power loss was a cluster with buffered I/O whose `fdatasync` did nothing. It failed: after the first
power loss of all nodes each found its data damaged, and the cluster never returned. A second control, at 809b1d5,
had `SYNC_BEFORE_ACKNOWLEDGE` removed. It failed in both of its runs, the last with 472 `P1.lost` and 4,677 `P1.divergent`.

## Findings

| Finding | Action |
|---|---|
| "One connection per node pair" was not exactly true. A paused node had two sockets from one peer, for 14 samples of a 12 s pause. The first guess, a TLS close that lingers, was wrong: that timeout is 1 ms. The controller invites a member that is down over a connection of its own, one at a time, for up to 8 s. | The documents now say so. The code stays: an emptied node has no id, so it cannot have a session. |
| The first connection rule passed that case, probably because the other socket, a dial, is replaced every 2 s | Added the rule about several sockets without a fault |
| `docs/protocol.md` referred to a Java class for the error codes | It names the table in `wire.json` |
| No document said how transaction ids compare, so P3's order could be checked only as "some total order" | Read from the code and documented; `P3.sorted` is now exact |
| The first list of promises had no check for the Python client, HTTP, the records of a read, cursor starts, the caught-up event, or progress during a fault | Added |
| An HTTP commit that a graceful stop interrupted got `CLIENT_CLOSED` and `"retryable":false`, in 3 of 6 runs. The checker passed it, because it looked only at the errors of definite failures; the count of outcomes showed it. | Every interrupted request gets `UNAVAILABLE` (`RequestTest`). The rule covers unknown outcomes too. |
| `status` at a removed node that still ran reported every member as down, and no leader anywhere. One run **failed** on it, because the recorder kept asking that node. | The node says that it was removed (`MembershipChangeTest`), and the recorder asks another. The limit of 90 s is unchanged. |
| One node pair had two sockets for over 3 s before `cluster init`, a **failure** of `P6.connections` | That is the documented registration of a joining node. The rule starts with the first commit, as it always did on one machine. |
| One cut link stalled commits for 2.2 to 4.2 s, and a silent node for at most 1.7 s | A session now moves to a relay at once. At 809b1d5 the longest wait was 1.0 s. |
| Two of four runs at 809b1d5 **failed** on rules that `docs/protocol.md` omitted. `GOAWAY` can come instead of `WELCOME`, which stopped one recorder. A refusal by the whole gateway tells the client to move; the other recorder stayed at a removed node until its timeout. | Both product clients already followed both rules. They are now documented, and the recorder follows them (`test_client.py`). |
| With TLS, a clock outside a certificate's validity has an effect, although the documents said that a wrong clock has none | Documented. From reading; the runs stayed within the validity. |
| Netty logs the warning "Last write attempt timed out" when a TLS connection closes with unsent bytes | Not fixed; harmless |

## Runs

### One machine

Every run had 0 violations. Seeds 1 to 10 ran on an overloaded machine, and later ones on an idle one with 8 cores. Seed 3 was a short run of the long pause alone.

| Seed | Product | Nodes | Faults | Committed | Deliveries |
|---|---|---|---|---|---|
| 1 | Before 5023c06 | 3 | 13 kinds | 15,648 | 270,024 |
| 2 | 5023c06 | 3 | 13 kinds | 20,165 | 356,091 |
| 4 | 505c2c9 | 5 | 14 kinds, with the long pause | 19,823 | 348,152 |
| 5 | 505c2c9 | 3 | 14 kinds | 22,057 | 390,725 |
| 6 | e708a86 | 3 | All 15, with overload | 24,257 | 403,856 |
| 7 | e708a86 | 5 | All | 16,115 | 283,113 |
| 8 | e708a86 | 3 | All | 26,983 | 448,486 |
| 9 | da423cf | 3 | All, and the exact order of ties | 16,746 | 290,602 |
| 10 | aceefa1 | 3 | All | 26,170 | 429,936 |
| 11 | 81d41bf | 3 | All, with the Python client and HTTP | 31,669 | 612,011 |
| 12 | 81d41bf | 5 | All | 31,800 | 611,600 |
| 13 | 809b1d5 | 3 | All | 31,545 | 608,529 |
| 14 | 809b1d5 | 5 | All | 28,746 | 556,733 |
| 15 | 809b1d5 | 3 | All, at `--rate 40` | 5,743 | 140,939 |
| 16 | 809b1d5 | 5 | All | 29,618 | 573,834 |

In the ten minority faults of seeds 1, 2 and 4, the cut-off side's first refusal came within 0.9 s, and each fault
had 33 to 148 commits in the interval that `P8.refusal` checks.

### Separate machines

Each node had a virtual machine with 2 cores, and each recorder one with 3. TLS and tokens were on. Four clusters
got the same faults at the same time, over 450 s:

- power loss on one node: noticed at once, silent, and during a drain
- power loss on all nodes, six times: four with slow disks and 1% packet loss, one of them during the recovery
- a minority of one node and of two, a node that cannot send, one that cannot receive, and one cut link
- a pause of 12 s, a disk at 10 operations a second, a disk filled to its last byte, a wiped and a rolled-back disk
- one clock 3 days ahead and then 50 minutes behind, with a restart each time
- a join, a drain and a removal

| Product | Nodes | Log | Committed | Deliveries | Result |
|---|---|---|---|---|---|
| 81d41bf | 5 | Direct | 137,632 | 2,612,781 | The sockets before `init`; otherwise passed |
| 81d41bf | 5 | Buffered | 138,269 | 2,625,746 | Passed |
| 81d41bf | 3 | Direct | 125,169 | 2,394,985 | Passed |
| 81d41bf | 3 | Buffered | 115,235 | 2,210,711 | Failed on the removed node's `status`; no other violation, but the access and limit checks did not run |
| 809b1d5 | 5 | Direct | 147,057 | 1,410,677 | Failed: the recorder stayed at the removed node. No other violation, but no final read. |
| 809b1d5 | 5 | Buffered | 152,795 | 2,895,283 | Passed |
| 809b1d5 | 3 | Direct | 128,859 | 2,480,729 | Passed |
| 809b1d5 | 3 | Buffered | 49,258 | 478,617 | Failed: the recorder stopped on the early `GOAWAY`, a third into the run |

The recorder that stopped did so during a power loss and before any final read, so the checker also reported 21 `P1.lost`
and violations that follow from them. A later `tandem read` found every record acknowledged in its last 4 s, at its
offset and timestamp, except 40 in the stream that the workload trims.

The run was repeated with the corrected recorder and the same build, over 200 s. It kept the power losses (on all
nodes five times), the wiped disk, the membership change, the cut link, and the minority of one with its one-way form. It did not repeat
the other faults, or check the nodes' socket logs, which had passed under load in the full run.

| Product | Nodes | Log | Committed | Deliveries | Result |
|---|---|---|---|---|---|
| 809b1d5 | 5 | Direct | 65,863 | 1,253,767 | Passed |
| 809b1d5 | 5 | Buffered | 67,120 | 1,273,831 | Passed |
| 809b1d5 | 3 | Direct | 57,800 | 1,105,699 | Passed |
| 809b1d5 | 3 | Buffered | 60,832 | 1,163,465 | Passed |

Changes after 809b1d5 were read, but not audited by a run.

After power loss on all nodes, commits waited for 6 to 8 s, and up to 14 s with the slow disks. That includes
about a second until the restart and the start of the JVM. The full disk stopped its node, as documented.
