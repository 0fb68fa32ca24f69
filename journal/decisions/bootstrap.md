# Forming a cluster exactly once, and without a storm

## Who decides

`init` can arrive at any node, at several at once, again after a crash, and again at a node whose disk
was emptied. None of these may produce two clusters.

| Option | Verdict |
|---|---|
| The receiver forms the cluster from the nodes that it knows | Two concurrent commands make two clusters. |
| Two-phase commit over all joined nodes | 1,000 durable promises, and a crashed proposer leaves them locked. |
| Paxos among the join addresses | Needs one agreed acceptor set, and join lists may differ between nodes. |
| One root, found from the join lists | Chosen. The decision is one durable write on one node. |

Only the last was built. Each node points to the lowest address in its join list. The pointers end at a
node with an empty list or in a cycle, whose lowest disk id is the root. Comparing disk ids, not
addresses, makes `localhost` and `127.0.0.1` harmless. Other nodes learn the result from their next
registration, so the root has nothing to broadcast or resume.

The price: `init` needs the root and all of the root's join addresses to be up. That is deliberate. An
emptied root cannot tell a silent address from a member of its old cluster.

A registration alone never replaces a member. It may be delayed, or come from a second process with the
same advertised address, and a wrong replacement destroys a replica. The controller calls the address and
compares disk ids first.

## The storm

The first version had a starting node probe every member at once. One message then served as the disk
check, the route query and the minority check. It worked at 48 processes. At 200 processes on 12 busy CPUs
the cluster did not form in 2 minutes: admitted nodes dialed the nodes that had no id yet, 23,775
handshakes timed out, the join nodes starved, and admission stopped at 126 nodes.

Failed dials while 200 simulated nodes form a cluster (19,900 pairs, one seed):

| Version | Direct | Relayed | Until every node has every route |
|---|---|---|---|
| Probe all at once, retry from 50 ms | 79,577 | 70,576 | 2.7 s |
| Retries paced by the number of absent nodes, and an adaptive window of 4 to 64 dials | 23,659 | 18,956 | 2.7 s |
| Also: dial only witnesses, then nodes to which an answer shows a session | 9,346 | 6,335 | 2.7 s |

The window was expected to be enough. It was not, because the session layer redials by itself after any
failed dial that lost a message, outside the window. So the first dial to an absent node must not happen.
Of any two nodes, the later one to reach a controller member sees the earlier one in that member's answer.
The same rule keeps a node that restarts while a zone is dead from waiting on hundreds of silent addresses.

With the last version, 1,000 simulated nodes had every route after 7.5 s of virtual time, in which CPU is free.

One count went the wrong way and is not explained: declined simultaneous dials rose from 6,030 to 41,207.

The 200 real processes still did not form a cluster in that setting (lowest priority, 12 CPUs shared with other
work, so under 6% of a core each, half of it for the JIT compiler). Admission no longer stopped: 190 nodes had
their id after 140 s, when the run was ended. The first join node was still too starved to answer a client.

## Backing off from overload

Reading the code showed two loads that did not fall when the nodes were slow:

- Waiting nodes made two connections per round, 333 a second at the root alone. The root now sets a pace of 125
  a second, a slow answer stretches it up to fourfold, and the second call is made in one round of four. Entries
  in the roster last longer, because they could expire before `init` had seen them all.
- A forming node always had under 85% of the nodes up, so any one timeout made it probe all others, once a
  second. A node in a minority now skips that, and slow answers raise the probe timeout and the intervals. The
  price: an overloaded cluster of over 50 nodes notices a cut later.

Also, the controller starts away from the join nodes, a registration may take 24 s, and local nodes that share
a CPU with two or more others run without the optimizing compiler.

200 processes on 16 shared CPUs then formed in 61 s and in 53 s, using 4 to 4.5 CPU seconds each. The changes
were made together, and the failed runs had fewer CPUs and a lower priority, so their separate gains are unknown.

In the first run `tandem bench` produced no load for 100 s. It read every process's descriptors once per
node. With one pass, the second run committed 290 exchanges/s for 20 s with no violation, one session per
pair, and a p99 delivery of 301 ms on saturated CPUs.

## Cost by cluster size

Medians per node, about 10 s after formation. Real nodes had `-XX:MaxRAM=200m`, one event loop and only the C1
compiler. The machine's load average was 70 to 190, which inflates CPU time.

| Nodes | 3 | 48 | 200 | 1,000 |
|---|---|---|---|---|
| Idle CPU, % of a core (real) | 2.2 | 2.9 | 3.5 and 4.7 | not run |
| Resident MB, of which private (real) | 107, 71 | 108, 71 | 110, 74 | not run |
| Sockets, with two listeners (real) | 4 | 49 | 201 | not run |
| Frames sent per second (simulated) | 26 | 128 | 136 | 137 |

Three such nodes peaked at 190 MB after 16 s at up to 3,000 exchanges/s with 20,000 follows. A longer load was
not measured. The 262 MiB of an earlier 48-node run came from giving each node a share of 2 GB.

`ClusterSizeTest` with `-Dsize.nodeCount=1000` passed 4,000 exchanges through a kill of the controller's
leader, in about 10 minutes and 9 GB. It checks content and order, not the whole history as the seeded runs do.

The table was measured again at `23f7e17`, once, with the same options, 10 to 18 s after the cluster was healthy. Another cluster
kept 10 of the 32 CPUs busy. Figures are medians per node.

| Nodes | 3 | 48 | 200 | 229 on separate machines, with defaults | 1,000, simulated |
|---|---|---|---|---|---|
| Healthy after | 3.7 s | 8.1 s | 35 s | 24 s | |
| Idle CPU, % of a core | 3.5 | 4.2 | 4.0 | 5.3 | |
| Resident MiB, of which private | 108, 76 | 109, 77 | 107, 72 | 622 | |
| Connections | 2 | 47 | 199 | 228 | |
| Data packets sent per second; frames if simulated | 26 | 116 | 117 | 118 | 123 |

The 200 nodes then ran `large-cluster.json`: 6,751 exchanges at 290/s, a delivery p99 of 28 ms, one connection per pair, at most
118 MiB per node, and no violation in a complete check. The simulated figure is of `bdb6294`, where `ClusterSizeTest` passed again.
The simulator has no figures for CPU and memory.

## What `init` knows

An empty node used to forget a member as soon as one call to it failed, so `init` could form a second cluster a moment after the
node had seen the first. It now keeps the address until that answers as empty, and reports it when it registers at the root. The
root does not pass such reports on, or a dead address would circulate for as long as any empty node runs.

`init` used to answer after the root's write, while the other nodes learned of it at their next registration. A command in between got
`NOT_INITIALIZED`. Retrying that error in the clients was rejected: it would not help HTTP callers or released clients, and would hide a
forgotten `init` behind a timeout. The answer now waits until every node serves, for at most 4 s, and the command line repeats that wait.

## A gap that stays

An emptied node with no `--join` address, which its old cluster has not reached yet, has exactly the state
and inputs of a new single node, so no rule can refuse `init` for one and accept it for the other. It takes an
operator's `init`, and the result has another cluster id, which the old cluster's nodes and connected clients
refuse.

## A retransmitted `init`

The first `cluster init` sometimes printed "already exists". Only the answer of the transmission that formed the cluster had `created`, and a client retransmits a command whose answer is lost or late.
An earlier fix had removed one such loss, a `GOAWAY` before the answer. A timeout of the forwarded call or a reset has the same effect, and I did not find out which of them the reports had.

The command now carries a random `init_id`, which becomes the low 31 bits of the cluster id. Every member compares the two, also after a restart, and the separate command `join.finish-init` is deleted.
A field in the metadata would have done the same with a change of the format. Taking the whole cluster id from the caller was rejected, because one command can reach the roots of two clusters.
