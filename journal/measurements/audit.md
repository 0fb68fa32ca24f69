# Audit of the promises

The simulator and the benchmark check Tandem with Tandem's own client and checkers, so a misreading that
they share with the server would pass. `testing/audit/` was written from the customer's requirements, the README,
`docs/` and the error table of `protocol/test-vectors/wire.json`, before its author read any of the code.
The author is a model, like the authors of the code.

## Design

- **Two kinds of client.** The recorder speaks `docs/reference/protocol.md` itself, and never retries an aborted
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
- **Small limits** (3 s checkpoints, 8 cached streams, 4 MiB segments, 1 MiB admission, a scrub every second) bring
  checkpoints, cache misses, overload and scrubs into four minutes at 250 transactions a second.

The faults: kill of one node and of all, graceful restart, a pause of 1 to 4 s and one of 12 s, a pause with a
kill of another node, a minority partition, all outgoing or all incoming packets of a node dropped, one link
cut, overload, a wiped disk, a rolled-back disk, damaged records on a stopped node, the same records damaged on every
running node in turn, a running node's store damaged, and join, drain and remove. Clients also
crash and reconnect at random. The cluster must be healthy within 90 s after each fault.

## Promises and rules

| Promise | Check |
|---|---|
| P1: acknowledged records survive a minority of crashes and lost disks, and power loss on all nodes | `P1.lost`: each acknowledgement's offsets and timestamp are in the log. `P1.divergent`, `P1.final_state`: nothing that was seen changes or disappears. |
| A damaged record is never served | `P1.corrupt`: each delivery has the stream, sender and checksum that a client sent |
| The scrub repairs a damaged record before it reports `verified` | `damage-all` damages every copy of 30 early transactions on one node, waits for a pass that began afterwards, and goes on to the next node. It then kills all nodes to empty their caches. The final read must return the records, and no node may change its id. |
| A damaged store is rebuilt | `damage-store` overwrites bytes of every table of a running node. The tables must be gone within 90 s, without the process's exit. A compaction may find the damage before the scrub does. |
| P2: all streams or none; no uncommitted data; "failed" means never written | `P2.partial`, `P2.uncommitted` |
| P2: once anyone has seen a record, a read of any of its streams includes it | `P2.stale_read`, `P2.cursor_read`: acknowledgements, deliveries and earlier reads bound each `STAT` |
| P2: a read of several streams is one snapshot | `P2.snapshot`: each end is the stream's end at the snapshot's timestamp. For the Python client and HTTP, that of the newest record read. |
| P3: one timestamp; streams sorted by (timestamp, id) | `P3.timestamp`, `P3.sorted` |
| P3: a sender's order, pipelined; a retryable abort aborts its chain | `P3.sender_order`, `P3.chain` |
| P3: after what the client had seen, and after earlier acknowledgements | `P3.causal`, `P3.real_time` |
| P4: no gap or duplicate, across reconnects | `P4.contiguous`; `P4.start` for offset, earliest, tail and last |
| A follow from a cursor; the caught-up event, also after a resume | `P4.start`, `P4.caught_up` |
| P4: a trimmed offset is an error, never a skip | `P4.start`, `P4.ended`, `P4.trim` |
| P5: a retry never duplicates; keys hold across client restarts; `KEY_MISMATCH` carries the original | `P5.duplicate`, `P5.key`, `P5.key_result` |
| P6: one connection per client and per node pair | `P6.connections`, from `/proc` twice a second: no two sockets coexist for 3 s, and without a fault there are never several for 3 s |
| P6: a follow gets no more than its credit | `P6.credit` |
| P7: a stalled follow or client holds up no other | `P7.progress`: with 27 follows out of credit and a client that does not read, every commit ends and every other follow reaches the tail. The stalled client then catches up. |
| P8: a minority never commits, and refuses within 2 s | `P8.minority`, `P8.refusal`: a client ignores `GOAWAY` and sends 20 commits a second to each cut-off node. The report counts the commits that each fault's rule examined. |
| The rest of the cluster goes on while one node or link is faulty, or one clock is wrong | `availability`: no commit of the Java or Python client waits for 5 s. The documents give timeouts, not a bound; 5 s is several of the longest. |
| Errors under faults and overload are retryable | `P8.not_retryable`; a burst beyond the window is retried until each key commits |
| Expected offsets and cursors | `condition.offset`, `condition.cursor`; `condition.untrue` for a refusal's actual value |
| An empty disk joins as a new member, and an intact, old or damaged one does not | `identity.kept`, `identity.changed`, from every healthy `status` |
| A read during trims is a whole snapshot, or fails after it has delivered something | `P2.incomplete_read`, `P2.failed_read`; `P4.relative_start` for follows |
| No wall clock makes a record or key expire | `P4.trim` and `P5.key`, under a retention rule of two days |
| Retention enforces only listed rules, and keeps acknowledged ones | `retention.unlisted`, `retention.lost_rule` |
| A listing is linearizable for each stream, and sorted | `P2.listing`, `listing.order` |
| A trim or delete is ordered after what its client had seen, and a snapshot has one timestamp | `P2.trim_order`, `P2.delete_order`: a snapshot is the state after a prefix of one client's changes |
| An HTTP commit follows what its node has shown, and the timestamp that its caller passes | `P3.http_order` |
| After `token revoke` has returned, the token changes nothing and gets no later record | `token.write`, `token.read`, `token.admin` |
| `state` in `status` gives the effect on clients | `status.available`, `status.unavailable`: a node's answers contradict the commits for at most 5 s. `status.healthy`: not after 3 s of a partition, or of a stalled or nearly full disk. |
| Commits go on without a node that `safe-to-stop` approves | `safe_to_stop`: a transaction on all partitions commits at least every 5 s |
| No fault stops a node; SIGTERM gives exit code 0; one result per `COMMIT` | The recorder |
| TLS and tokens | `access.py`, on every node after the faults: no, a wrong and a revoked token, no TLS, a stream out of scope |
| The README's size limits; a bad request leaves the connection usable; keys survive trim and delete; delete is permanent | `contract.py`, on both sides of each limit |

## Not checked

- **That the log's direct writes are synced.** The test machines' power loss drops the page cache, but keeps
  direct writes. Half of the clusters therefore ran with a preloaded library that refuses `O_DIRECT`. The code
  that calls `fdatasync` is the same in both modes. No disk's own cache was lost.
- A failing fsync or read (`EIO`); retention by size; expiry of the key and retry windows. The simulator and the storage tests cover them.
- Memory per follow, bounds on queues, and P7 as a latency. The run is small; `tandem bench` measures these.
- WebSockets, record headers, `ordered: false`, five replicas, and zones.
- On separate machines, a node's exit is noticed only as ill health, and no file was damaged.
- `partition recover`, `node trust-disk`, a rollback of memory together with the disk, and the upgrade from 0.1.0. The first three may lose
  records, which the checker never accepts. The [fault cases](../../docs/internals/testing.md#fault-cases) stage all four, and `EIO` and WebSockets too.
- A clock that stays wrong for a correction period of five minutes. A reboot here empties `continuity-dir`, but keeps the page cache.
- The log's space during a rebuild, and the pace of catch-up. They need the soak's load.

## Does it detect anything?

`testing/audit/tests` plants faults, one at a time, in a correct history; each rule has at least one. Six
`SafetyRule`s were also removed from real nodes, for one run of about 10 s of load each
(`TANDEM_JAVA_OPTS=-Dtandem.unsafe.removedRule=RULE testing/audit/run --rate 200 --duration 1 --faults pause wipe`):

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
With the final fault plan it failed twice more: with 5 `P1.lost` at 2c7a11c, and at bdb6294 with 20 `P1.divergent` and a stream
that had become 4 records shorter than its follow, which ended that run before its final read.

The control for the scrub was `damage-all` with passes a day apart, and 3 s instead of the wait for `verified`. It failed:
the records were lost on all three nodes, and the cluster stayed unhealthy.

## Overlapping faults

The audit passed release 0.1.0, which loses records, because each fault met a healthy cluster. A reviewer who wrote none of the
fixes added 19 faults. Most share one pattern: replica B falls behind, A and C commit, C becomes unreachable, and A returns
with a changed disk while only B is in reach. The first rollback **missed** 0.1.0's loss, because the backup was taken before B
left, so B had seen A's later state. The backup is now taken afterwards.

Each control ran once on 0.1.0. Most of them also showed `P2.failed_read`, and the wrong answers of `delete`.

| Fault | Result on 0.1.0 |
|---|---|
| `rollback-in-outage` | 15 `P1.divergent`, 12 `P1.lost` |
| `lost-tail-in-outage` | A stream became shorter than its follow, which ended the run |
| `clone-node` | 863 `P1.divergent`, 122 `P1.lost` |
| `copy-cluster` | A follow received a record that no client had sent to the original (`P1.corrupt`), and 9 `P2.stale_read` |
| `suspend` | 783 `P4.trim`, 34 `P5.key` |
| `restart-under-curl`, five times | 59 `P5.duplicate` in 8,465 commits |
| `unmounted-in-outage`; `damage-all-logs` with a tenth of today's damage; `retention-timeout`, six times in two runs | **Missed** the known fault. See [the later controls](#the-faults-that-had-missed-their-bugs). |

The fixed product ran on 32 cores that other jobs kept at a load of 40 to 80.

| Product | Seeds | Nodes | Faults | Committed | Violations |
|---|---|---|---|---|---|
| 7c1a1f1 | 1 to 6 | 3 | The 19, divided | 41,697 | 1 of sockets |
| 7c1a1f1 | 11 to 13 | 5 | The 19, divided | 28,572 | 4 of sockets |
| 39192a2 | 21 | 3 | All, until it failed | 70,048 | The slow repair; 2 of sockets |
| 39192a2 | 22 | 5 | All 36 | 60,217 | 0 |
| 39192a2 | 23, 24 | 3 | 12 of the 19, twice | 48,682 | The duplicate; 1 of sockets |
| 0012b30 | 31, 32 | 3 | The 19, divided | 38,787 | 0 |
| 0012b30 | 33, 34 | 5 | The 19, divided | 36,346 | 0 |
| 6a61a60 | 41, 42 | 3 | 10 of the 19 | 15,906 | 0 |
| 6a61a60 | 43, 44 | 5 | The other 9 | 21,498 | 0 |
| 92cad8e | 51 to 53 | 3 | All 36, divided | 56,581 | 0 |
| 92cad8e | 54, 55 | 5 | The 19, divided | 32,531 | 1 of sockets, in seed 55 |
| 92cad8e | 56 | 3 | `damage-in-outage` 11 times, `damage-all-logs` 12 times | 36,342 | 0 |

| Finding | Action |
|---|---|
| **A commit without a key was stored twice through curl.** Its node was killed within 0.4 s of the commit, and the second copy came from the restarted node. Against a mock server, libcurl repeats a `POST` whose reused connection closes, even without `--retry`. The responses to curl's attempts were not recorded, so the cause is inferred from these two facts. | No server can recognize that request. The guarantees now state the limit. The audit reuses curl's connections only across graceful stops, where a duplicate is the node's fault. |
| **A node pair had up to four sockets for 10 s,** when one node was paused while both redialed after another outage. Their lifetimes match the paused node's unfinished connections (10 s), a search for members (8 s) and the current dial (2 s). | The rule was wrong, because a paused process cannot close sockets. During a pause within overlapping faults it now allows four, and its 3 s start at the resume. A second reviewer accepted this and the change to curl. P6 is reworded. |
| **The cluster was not healthy within 90 s** after 1% of the records in a log of 280 MB were damaged. Reads and writes went on. The node asked for 1,609 different records in 121 s, or 13 a second, where its limit is 100. The search shares one worker of low priority with the audit's continuous scrub, which probably starved on that machine; this was not measured. | That run has no final read. The [repair is faster now](../decisions/log-damage.md#speed-of-the-repair), and the limit is unchanged. In seed 56 the cluster was healthy within 29 s of each fault's start, and within 46 s after `damage-all-logs` in seed 53. Seed 56 ended with a data directory of 283 MB, but had half the commits of seed 21. |
| **Seed 55 failed: a node had two sockets to a peer for at least 3.7 s,** and the rule allows 3 s. In `random-overlap` it had just started, connected twice to a peer that was still starting, and was partitioned in the same second. One socket was its dial. The other was probably its search for members, whose timeout is 8 s; the logs do not identify it. Both were gone at the pair's next sample. | [Fixed later](../decisions/pair-connections.md), and the rule for pauses now allows two sockets. |

## Revocation, order, `status` and safe stops

The audit passed 8fe76806, in which independent testers then found wrong answers of kinds that it had no rule for. The rules above were written from the documents.
The faults follow the testers' triggers. Each control ran on 3 nodes of 8fe76806.

| Faults | Violations on 8fe76806 |
|---|---|
| `revoke-in-pause` and `revoke-in-outages` | 32 `token.write`, 23 `token.read`, 32 `token.admin` |
| `leader-changes` for 120 s | 44 `P3.http_order`, 38 `P2.delete_order`, 2 `P2.trim_order`, 18 `P2.listing` |
| `stop-full-node` | 3 `status.available`, 1 `status.healthy` |
| `stop-with-cut-links`, `stop-with-stalled-disk` | 1 `safe_to_stop` each |

`status.unavailable` and `listing.order` have failed only in their unit tests, because no release is known to break them. One `leader-changes` is likely to miss a wrong order of trims.

| What went wrong at first | Action |
|---|---|
| Two runs **missed** the order of HTTP commits and of trims. Probably the load's transactions on several partitions evened out the leaders' clocks. | `leader-changes` suspends that load. A third run still missed the trims, with 4 streams in a group; it now has 12. |
| Each sample of sockets blocked all the recorder's clients, for up to 60 ms on this machine and ten or more times a second | The samples use a thread |
| `safe_to_stop` **failed** on the fixed product: after SIGTERM, a node with a nearly full disk refused commits for 10.6 s more. It waited half of `stop-timeout` for an HTTP commit that its own disk held up. | That wait is documented, and commits were refused before the stop too. The new fault therefore kills that node. |

Tokens are not revoked throughout a run. A gateway that lacks a revocation answers no token, which could hide its stale answers from the other rules.

### Two sockets to a paused node

The exception for overlapping pauses had been added after failures, so it was removed once the [third socket](../bugs/sessions/overlapping-dials.md) was fixed. **That was a wrong guess.**
The strict rule passed `partition-in-handshake` and three whole audits, and then **failed** in seeds 7201 and 7102. A node had been paused just as a partition ended.

Staged eight times, that left two sockets for 4.8 to 6.2 s in seven. One was always accepted from the paused node, and the other was the running node's own attempt.
P6 allows exactly that. The running node cannot tell that the silent socket is from its peer, and a shorter timeout would only replace its own attempt more often.
The product is therefore unchanged, and the exception is back in a narrower form: it covers only one socket from each end. Two that one end has opened
may not coexist for 3 s under any fault. Connecting sockets count.

### The faults that had missed their bugs

| Fault | Why it missed | Result on 0.1.0 now |
|---|---|---|
| `damage-all-logs` | Its control had a tenth of today's damage | Unchanged, it made two of three nodes quarantine their data, and no partition had a leader again |
| `unmounted-in-outage` | The bug needs two unmounted nodes of one partition | With the added `two-unmounted` on 5 nodes, both volumes were quarantined, and one partition had no leader again |
| `retention-timeout` | A change takes two requests, and the first already failed. A longer outage, the first guess, missed too. | The added `retention-in-outage` begins between the two. On 5 nodes, 27 of 32 streams were trimmed under no listed rule (`retention.unlisted`). |

The ten faults without a control each ran once on 3 nodes of 0.1.0. The table omits what that release shows under most faults.

| Faults | Result |
|---|---|
| `clock-steps` | 183 `P4.trim`, 40 `P5.key` |
| `damage-two-stores` | No partition had a leader again |
| `full-in-outage` | A node exited |
| `damage-in-outage`, `reboot-all`, `random-overlap` | 1 `identity.changed` each, and 1 `P2.uncommitted` in the last |
| `move-back` | 1 `P5.duplicate` and 1 `P1.lost`, which were not traced to the moves |
| `wipe-in-outage`, `reboot-in-outage`, `clock-at-start` | No loss. These three are still not shown to detect one. |

### Whole audits after those fixes

Each is `--rate 150 --duration 1`, on 32 shared cores with a load average between 45 and 220. The first three ran before the new rules and faults.

| Product | Seed | Nodes | Committed | Result |
|---|---|---|---|---|
| b4a894ab | 7101 | 3 | 64,030 | Passed |
| b4a894ab | 7102 | 5 | 59,018 | Passed |
| b4a894ab | 7103, without `damage-all-logs` | 3 | 61,702 | Passed |
| 4c48769d | 7402 | 3 | 109,044 | **Failed:** client ids, and 2 `availability` |
| 4c48769d | 7403 | 5 | 109,483 | **Failed:** client ids |
| 8841fad4 | 7201 | 3 | 101,400 | **Failed:** 2 `P6.connections`, without the exception for pauses |
| 8841fad4 | 7403 | 5 | 97,906 | Passed |
| 167c713f | 7102 | 5 | 99,081 | **Failed:** 1 `P6.connections` to a paused node, without that exception |
| 167c713f | 7101 | 3 | 66,059 | **Failed:** the repair below, and 15 `P4.ended`; no final read |
| 5ed9168c | 7103 | 3 | 97,824 | Passed |

| Finding | Cause | State |
|---|---|---|
| **A node still reported 1,033 damaged records after 90 s.** `lost-tail-in-outage` had zeroed 55 MB of its log, right after `damage-two-stores`. It asked for 1,335 records, with two pauses of 10 s, and then for none in over a minute. Commits went on. | The cleaner read the whole damage again for each damaged record, on the worker that stores repairs | [Fixed](../bugs/storage/cleaner-blocks-repair.md) |
| In the same run, 15 new follows ended with `UNAVAILABLE` in `full-in-outage`. They were opened in the last 4 s before the nodes reconnected. | Failed writes had stopped two nodes, which costs them their proofs. The next election then starts a new timeline, at which a gateway ends its follows retryably. The history lacks the error's message, but the code has no other such end. | The recorder was wrong. It now reopens a follow after that one error, as the protocol says; `P4.ended` is unchanged. With the loss of both proofs forced, the old recorder had 64 such ends, all for a new timeline, and the new one passed. |
| After two long outages, a commit of the Python client waited 6.7 and 5.8 s into the next fault | The backlog drained at 20 to 50 commits a second, while even `status` took 250 ms instead of 40. In separate runs, the restarted nodes' loops waited for a core about as long as they ran, and 420 stack samples showed no hot spot. So it was probably cold JVMs without enough CPU. | Not changed |
| The recorder did not recognize its own records | Tokens now salt the client ids. With the ids corrected in both histories, only the 2 `availability` remained. | It reads its id from `WELCOME` |

## Findings

| Finding | Action |
|---|---|
| "One connection per node pair" was not exactly true. A paused node had two sockets from one peer, for 14 samples of a 12 s pause. The first guess, a TLS close that lingers, was wrong: that timeout is 1 ms. The controller invites a member that is down over a connection of its own, one at a time, for up to 8 s. | The documents now say so. The code stays: an emptied node has no id, so it cannot have a session. |
| The first connection rule passed that case, probably because the other socket, a dial, is replaced every 2 s | Added the rule about several sockets without a fault |
| `docs/reference/protocol.md` referred to a Java class for the error codes | It names the table in `wire.json` |
| No document said how transaction ids compare, so P3's order could be checked only as "some total order" | Read from the code and documented; `P3.sorted` is now exact |
| The first list of promises had no check for the Python client, HTTP, the records of a read, cursor starts, the caught-up event, or progress during a fault | Added |
| An HTTP commit that a graceful stop interrupted got `CLIENT_CLOSED` and `"retryable":false`, in 3 of 6 runs. The checker passed it, because it looked only at the errors of definite failures; the count of outcomes showed it. | Every interrupted request gets `UNAVAILABLE` (`RequestTest`). The rule covers unknown outcomes too. |
| `status` at a removed node that still ran reported every member as down, and no leader anywhere. One run **failed** on it, because the recorder kept asking that node. | The node says that it was removed (`MembershipChangeTest`), and the recorder asks another. The limit of 90 s is unchanged. |
| One node pair had two sockets for over 3 s before `cluster init`, a **failure** of `P6.connections` | That is the documented registration of a joining node. The rule starts with the first commit, as it always did on one machine. |
| One cut link stalled commits for 2.2 to 4.2 s, and a silent node for at most 1.7 s | A session now moves to a relay at once. At 809b1d5 the longest wait was 1.0 s. |
| Two of four runs at 809b1d5 **failed** on rules that `docs/reference/protocol.md` omitted. `GOAWAY` can come instead of `WELCOME`, which stopped one recorder. A refusal by the whole gateway tells the client to move; the other recorder stayed at a removed node until its timeout. | Both product clients already followed both rules. They are now documented, and the recorder follows them (`test_client.py`). |
| With TLS, a clock outside a certificate's validity has an effect, although the documents said that a wrong clock has none | Documented. From reading; the runs stayed within the validity. |
| Netty logs the warning "Last write attempt timed out" when a TLS connection closes with unsent bytes | Not fixed; harmless |
| The recorder lacked a third documented rule: to lower a submit time that came from a clock over a day ahead | Found by reading, and added before a run needed it (`test_client.py`) |
| On separate machines, a minority's interval began when the fault was logged, which was 1.2 s after the cut. So the earlier runs checked P8 after about 3.2 s, not 2 s. | The nodes now exchange a datagram every 10 ms beside the product, and the interval begins 30 ms after the last one that arrived. |
| The guarantees said that an unnoticed rollback is safe while the other two replicas reach each other. If they restart too, they abstain for the same second. They also spoke of most clocks, where a node's median has only its replica peers. | Both sentences are corrected. From reading. |
| Two nodes with damaged stores in one replica set block each other's quarantine | Intended; `docs/operations/runbooks.md` now says what to do |
| The status page has no column for the scrub | Not fixed. A problem that it finds appears in the page's banner. |

### From using it as a new user

About 70 mistaken commands, requests and Python calls, and 42 runs on files saved in other ways. No variant of a file was
silently misread. Each fix has a regression test.

| Finding | Action |
|---|---|
| **`retention set --max-age 7` meant 7 seconds**, for all streams, and had trimmed the test's records within a second. `key-window = 24` was 24 seconds too. | A duration needs a unit, except in `--timeout` and `bench` |
| Bytes of an argument that are not UTF-8 became U+FFFD. Only `append`'s names and data were checked, so two keys or prefixes could become one. | Every argument is checked |
| The same in an HTTP query: `stream=caf%E9` read another stream, which was empty | 400 |
| The same in a secret file of raw random bytes, which weakened it. A byte order mark became part of a token. | Such a file is refused, and the mark is ignored |
| A repeated `--header` name replaced the first value | Refused, as in JSON |
| The Python client waited 1 s for a silent gateway where the Java client waits 0.6 s. It also closed for good when one server refused it and the others were down. | It has the Java client's rules |
| `follow`'s delay at exit had no test. The first test passed with half of the fix removed, because the process ended before its watcher had entered `poll`. | The test idles first, and fails without either half (348 and 1,044 ms; the limit is 200) |
| A client that is given the HTTP port reports "frame length is 1213486160", once per attempt | Not fixed |
| The Python client raises `AttributeError`, not `TypeError`, for a header value or a transaction of the wrong type | Not fixed |

## The other checks, at 23f7e17

| Claim | Check |
|---|---|
| A missing, wrong, revoked or out-of-scope credential is refused on every interface | `TokenClusterTest` (10 tests: commands and the Java client), `CredentialTest` (17: HTTP, events, WebSocket, status page), `test_security.py` (6), and `access.py` in each run |
| A node with a foreign certificate cannot join | `TlsClusterTest` (8), also with a forged issuer name |
| The status page, and a WebSocket with 40,000 follows | `BrowserTest` in headless Chromium. Its screenshots, taken at bdb6294, show markup as text, and a dead node. |
| It installs in an empty directory | From a `file://` clone and from the archive: `tandem demo` passed with 41,187 exchanges. A Python caller and a Java responder, written from the two client pages, exchanged 200 keyed requests exactly once across the responder's restart. `curl` committed, repeated a key, read and followed, on three nodes. |
| One Python process runs 6,250 agents and 40,000 follows | `agent_load.py --duration 20`, once: 5,477 exchanges a second through two kills, with no violation |
| Its data stays readable | `release-0.1.0.zip` was written by this commit, in format 2. `data-format-2.zip` stays, because it was written while early delivery existed. |

## Runs

### One machine

Every run had 0 violations. Seeds 1 to 10 ran on an overloaded machine, and later ones on an idle one with 8 cores. Seed 3 was a short run of the long pause alone.
Seeds 41 and 42 shared 10 cores with other jobs.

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
| 41 | bdb6294 | 3 | All 17, with damage to running nodes | 32,297 | 631,947 |
| 42 | 23f7e17 | 3 | All 17 | 32,283 | 628,947 |

In the ten minority faults of seeds 1, 2 and 4, the cut-off side's first refusal came within 0.9 s, and each fault
had 33 to 148 commits in the interval that `P8.refusal` checks.

### Separate machines, at bdb6294

The final code, 23f7e17, differs only in the delay between the scrub's repair rounds. Each node had a virtual machine with 2 cores,
the joining one 1, and each recorder one with 3. TLS and tokens were on. Four clusters got the same faults at the same time,
over 330 s. Each fault waited up to 17 s for a healthy cluster, except for the repeated power losses.

| Nodes | Log | Committed | Deliveries | Violations, the nodes' socket logs included |
|---|---|---|---|---|
| 5 | Direct | 95,725 | 1,823,706 | 0 |
| 5 | Buffered | 97,419 | 1,848,914 | 0 |
| 3 | Direct | 85,187 | 1,633,118 | 0 |
| 3 | Buffered | 88,428 | 1,696,440 | 0 |

| Fault | Longest commit of the Java or Python client, over the four clusters |
|---|---|
| Power loss on one node, noticed at once or silent | 1.1 s |
| Power loss on all nodes, twice | 12.2 s, with the restart |
| The same four times in 41 s, at 150 disk operations a second and 1% packet loss, once during the recovery | 35.8 s |
| A minority of one node | 3.2 s on 3 nodes and 1.6 s on 5, a second after the cluster was healthy again from the power loss on all. Why this took longer than the other cuts was not traced. |
| A minority of two of five nodes | 9.0 s: partitions with two replicas there wait for the whole fault |
| A node that cannot send, or cannot receive | 1.2 s |
| One cut link | 0.6 s |
| A pause of about 2 s, and one of 12 s | 1.2 s |
| A disk at 10 operations a second | 0.5 s |
| A disk below its reserve for 7 s, and then filled to its last byte | 8.2 s. Writes got `DISK_FULL`, and went on once that node had exited. |
| One clock 3 days ahead and then 3 days behind, with a restart each time | 1.0 s |
| A wiped and a rolled-back disk | 1.1 s. Each rejoined under a new id. |
| A join, a drain with a power loss on another node, and a removal | 5.4 s |

In the 14 minority faults, 1,303 commits reached only the minority from 2 s after the cut on. None was written: 1,301 were
refused, and the client of the other two crashed first. A single node acknowledged nothing that was sent after the cut. A minority of
two did so in one cluster, for 0.52 s.

A rehearsal at 2c7a11c had passed on 5 nodes with direct I/O and on 3 with buffered I/O. No run was repeated.

### Separate machines, earlier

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

After power loss on all nodes, commits waited for 6 to 8 s, and up to 14 s with the slow disks. That includes
about a second until the restart and the start of the JVM. The full disk stopped its node, as documented.

The audit was repeated at d465a98, after a fix of snapshot transfers, with an unchanged checker: seeds 60 to 63 on 3 nodes ran all 36 faults, with
54,902 commits and no violation. The runs on 5 nodes were not repeated.
