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
their id after 140 s, when the run was ended. The first join node was still too starved to answer a client. A
run on idle CPUs is outstanding. The next things to try: keep the controller off the join nodes, which now serve
registrations and everyone's first dial, and raise the 8 s timeout of a registration, whose expiry wastes the
answer.
