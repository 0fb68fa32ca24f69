# A node's cluster is stated, and never inferred

## The problem

Up to 0.2.0 a node chose its cluster from addresses. An empty node joined the cluster that its join list "identified", and a moved node took the
[incarnation](copies-and-addresses.md) that its list led to, or created one. Each fix added a condition, and each condition had a counterexample,
because addresses are reused. Five fault cases were still open:

| Case | Result |
|---|---|
| A moved or an empty node lists a removed machine, on which a copy now runs (two cases) | It joins the copy, and acknowledges records there |
| An empty node's own cluster is down, and another answers at an old entry | It joins the other |
| Three of four nodes swap addresses | The fourth takes them for a copy, and stays out |
| A backup from before a one-node cluster grew starts after a reboot | It serves alone, and the log forks |

The first and the third need opposite answers from nearly the same inputs. A sixth fault was not listed. Clients compared only the cluster id, which a
copy shares. With a copy at a stopped member's address, 2 of 30 connected clients committed in it on five nodes, and all 30 on three.

## Options

| Option | Verdict |
|---|---|
| More conditions on join lists | Rejected. A moved cluster and a copy have the same disks and settings, so no rule separates them. |
| A secret for each cluster | Rejected. A copy has the original's secret, and a cluster on loopback has none. |
| A setting alone, which also renames a copy | Rejected. A stale configuration would silently turn a copy's disk back into the original's. |
| One 64-bit id that a copy replaces | Not built. It needs no change of `HELLO`, but positions stored under 0.2.0 hold the original id even on a moved cluster, and the command could not check that a directory is from the right cluster. |
| A setting for empty nodes, and an offline command for directories (chosen) | The operator states the identity. The price is one setting after `init`, and one command per directory for a copy, a move or a restore. |

The identity is the stored pair of cluster id and incarnation, so existing disks open unchanged and existing copies stay separate. Nodes no longer wait for, create, adopt
or merge incarnations. The address histories, the choice between clusters and the search's own connections went with that. The change removed about 2,200 lines of main
code and added 1,900; both figures include about 450 moved lines.

## An unprepared copy

The command is no protection if it can be forgotten: an unprepared copy dials the stored addresses, and replaces an original that is down. So a node with
changed settings exits, unless they show that it is still among its stored members.

The first rule accepted any node whose join list names a stored member. Reading it against the old cases showed a regression. If one node of a copy uses an
address of the original, the copy's list names a stored member, so all its other nodes start. A moved node may therefore list no unknown address. The
price is that two nodes which move together, and list each other, need the command. In the other direction, the first rule refused a node at its old address
whose list had only become shorter. That is no sign of a copy, so such a node starts.

A copy with the original's unchanged join list passes this check. [A barrier](unconfirmed-moves.md) keeps such copies from replacing a majority.

## Quarantine

A node whose data cannot be opened sets it aside, and rejoins with an empty disk. The founders of a cluster have no setting, so the new rule would have ended
that repair. The store cannot supply the id, because the log, the store and the disk's identity open together. A text file beside them repeats it, and a
quarantine carries that file over. The same id now also decides whose `safe-to-stop` answer counts; before, a copy could release the original's data.

## Growth from one node

A disk from before the growth names no other member, so the evidence must be outside it. An only member now admits nodes only while its join list names another
address, and after a reboot it waits for all of them. That replaces a wait of 2 s for dials, and a filter for addresses that were new in the list.

The simulator showed the price in 3 of the first 400 seeds: the only survivor of a recovery lost power, and waited for the lost nodes in its list. Exempting
addresses that the disk knows as lost was rejected, because replacements usually take those addresses, and a backup of the survivor would then serve alone. The operator shortens
the list, and `status` says so.

## Finding moved members

Discovery now only learns addresses. A node calls the join addresses that no session dials, and asks a random peer for the addresses that the metadata lacks.
After a swap every join address is dialed already, for the wrong node. The node that gets such a dial therefore dials back. This keeps
[one connection per pair](pair-connections.md) without the turns between dials and calls that the search needed.

Two of those 400 seeds wiped a node of a copy within a second of its start. In the one that was traced, the controller had not recorded the node's new address, so the empty disk joined as a
further member instead of replacing it. No record is at risk, and the rebuild delay or `node remove` ends that state. The scenario now waits for the record.

## `init` and missing replicas

`init` on one node used to report `healthy` with one of three replicas. It now waits for a node per replica, and a cluster with fewer is `degraded`.
`cluster start --nodes 1` keeps three replicas as its goal, and so is `degraded` too. Lowering its default would leave a grown cluster with one copy, without any sign.
