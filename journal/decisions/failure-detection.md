# Failure detection and routes

The budget is 0.5 s after a kill and 1.5 s after a pause or silent cut, with little idle cost.

## Heartbeats echo

| Option | Problem |
|---|---|
| Alive while heartbeats arrive | A leader that can send but not receive stays alive for its followers. |
| Add a flag "I hear you" | The second side times out only after the first: twice the timeout. |
| Echo the sender's last timestamp | Chosen. Both sides time out together, and queued heartbeats prove nothing. |

An echo is up to two intervals old in a healthy pair, so the timeout of 850 ms fires 700 to 900 ms after the
fault. Virtual time until all 8 other nodes of a simulated cluster have a new route for every partition:

| Kill | Pause | Isolation | Cannot send | Cannot receive |
|---|---|---|---|---|
| 7 ms | 897 ms | 898 ms | 897 ms | 797 ms |

Power loss in one of three zones took 920 to 960 ms at 48, 200 and 1,000 simulated nodes.

## Routes are first-hand

The data path retries only on a route reset, so a lost announcement must be repaired. Asking third nodes
was considered and dropped: a stale answer can bring back a route that its leader has just retracted. A
probe instead lists everything that its sender leads. Receiving one replaces all routes to that node, and
a lost session clears them and repeats the probe. Announcement, retraction, repair and start-up are one
message. The price is a session between every pair of nodes, which uniform traffic opens anyway.

## The minority rule

Probing all nodes costs O(N) per node and interval. A sample whose majority fails is no test either: on a
side with 49% of the nodes, half of the samples look like a majority. So 2 failures in 10 already cause a
probe of all nodes, and the full count decides. Refusal came after 0.97 s at 3 and 7 simulated nodes, where
the sample is everyone, and after 1.67 s for 15 of 31. A joining node counts only once it has started;
otherwise adding 9 nodes to 3 would make the 3 a minority.

## Idle cost

| Simulated nodes | 3 | 48 | 200 | 1,000 |
|---|---|---|---|---|
| Frames sent per node and second | 26 | 129 | 138 | 133 |

The 1,000-node figure was taken 3 to 6 s after formation, before the sessions' keepalives are due.

Twelve real nodes of one core each used 2.0% of a core and wrote 0 bytes in 15 s, about 100 s after their
start, on a heavily loaded machine. At 25 s it was 5.7%, including 2.2% for the JIT compiler, and the first
checkpoint was written. Small virtual machines, where packets cost more, have not been measured.

## Cluster time

The median of replica peers failed in the simulator (seed 2667): a node with no replicas gave clients its own
wrong clock, and their commits expired. Probe answers then filled the sample up to five clocks. The median has since
been replaced; see [cluster-time.md](cluster-time.md).

## Timeouts follow the jitter

The limit on silence has since become shorter; see [leadership-handover.md](leadership-handover.md#pauses).

A fixed 850 ms left too little of the 1.5 s budget, and on hundreds of small machines even that expired falsely. So each
peer's limits come from the peak lateness of its heartbeats, which halves every 10 s.

| Peak lateness | Suspect after a gap of | Not alive at an echo age of |
|---|---|---|
| Up to 50 ms | 200 ms | 552 ms |
| 100 ms | 300 ms | 650 ms |
| 150 ms, and any new peer | 400 ms | 850 ms, the configured limit |

A mean and variance were not used: collections and stolen CPU time are rare peaks, which a mean hides. The price is that a
first stall of 400 to 700 ms on a punctual node now starts elections. Suspicion is cheap to get wrong, because it only makes
gateways refuse until the next heartbeat; [failover.md](failover.md) says what it saves.

The Java client does the same with its gateway: 6 ticks instead of 10, unless an answer has recently taken 4. The Python
client keeps 10.
