# Copies of a cluster or a node, and changed addresses

Superseded by [stated-identity.md](stated-identity.md).

## The problem

In 0.1.0 a node knew its peers by cluster id, node id and stored address, and a copy of its directory has all three.
A user who tested a cold backup on other ports saw the copy dial the original, and two of the three original nodes
quarantined their disks. A cluster whose addresses had all changed dialed only the old ones, and never formed. On
0.1.0, 22 of the first 23 cases of `ClusterCopyTest` failed.

A moved cluster and a copy of a stopped cluster have the same disks and the same settings. No rule can tell them apart,
so both must form, and neither may touch a node at a stored address. The only input that says where a node belongs is
its join list.

## The rules

A node at a new address opens no session and no replica until its join list leads to a member, whose *incarnation* id
it takes. A waiting node that a majority of waiting nodes has called creates a new id. Sessions need equal ids.

Several nodes can create an id at once, and a creator can crash before anyone has heard of it. So ids must be able to
merge, while those of a copy and its original must not.

| Option | Result |
|---|---|
| Only the lowest join address creates the id, as for `init` | Not built. The cluster would not form while that node is down. |
| The id is a counter, or a hash of the join list | Not built. Two copies get the same counter, and join lists may differ between nodes. |
| An incarnation lists its founders and their start counts. A node joins it only as a founder, or if it has seen no later start of one. | In the model, 1,216 of 5,000 schedules left a genuine member outside for good, and one joined diverged disks. A founder is counted before it has adopted the id, and may move again instead. |
| A node without a majority always follows its join list | Always converges, but one wrong list joined diverged disks in 58 of 10,000 schedules. |
| The same, unless the address histories conflict | Chosen: no failure in 10,000 schedules. |

A disk's *address history* has a random id for each address change, keyed by the start count. Peers store it. Two nodes
conflict if, for some disk, they know different ids at a start that both have seen. One disk that only moves cannot cause
that. The failed option looked for proof that two nodes belong together; this one looks for proof that they do not.

The model is a separate one of about 70 lines, outside the repository, because the model of proof has no addresses. It
copies 3 to 5 nodes, starts and stops them at random, loses 30% of the calls, changes all addresses again, and starts one
node with the other cluster's address and list once every node has been in a majority. Without incarnation ids, 950 of
10,000 schedules join diverged disks; without merging, 2,300 do not converge. All its nodes share one join list, and so it
missed what a simulator test then found: with a chain of lists, a majority stopped searching while the end of the chain
kept another id. Waiting nodes now also call the waiting nodes that have called them.

A node at first took its own address from the metadata until it had moved once. One seed in 1,500 showed that a copy can change
that record, after which the original took itself for the copy, and waited for ever. Each disk now stores its own address.

At first every conflict counted. But one incarnation can accept a copy of a node and later its original, and its members then know different
histories of that disk. In the failing seeds that we traced, the surviving disk was refused for ever. Within one incarnation, a conflict now counts only
against a waiting copy that has never been accepted.

A peer's history counts as complete up to the start in its stamp, but the two arrive in different messages. In one seed a session of 1 ms delivered only the
stamp. The witness then claimed that the node had kept its address, and two incarnations of one copy never merged. A stamp is now recorded only once the
history of the same start is durable.

## Other paths from a copy to its original

- Gateways offered clients the addresses in the metadata, which are the original's until the controller has changed them.
  They now offer the addresses of their sessions.
- The controller invited any empty node at the address of a member that is down. A dial is now the invitation, and a
  later incarnation invites only the addresses in its join list.

## Two processes of one node

A session used to be replaced by any later connection with the same node id. After a reboot the old link still looks
alive, so a second start id cannot simply be refused. Frames that arrive on the old link prove nothing either, because they
may have been delayed. The acceptor therefore declines the dial, and sends the new start id over the old link. Only an echo
of it shows that both processes ran at once. The second then closes its sessions until it is restarted; otherwise it would
take over during the first one's next restart.

## Limits

A copy that is started with the original's join list, while its own original is down and has not restarted since the
copy was made, is a node that has moved, and is accepted as one. Proof then treats it as any old disk.
