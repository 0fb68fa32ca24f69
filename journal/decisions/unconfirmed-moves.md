# A node at a new address needs a majority that has not moved

## The problem

After [stated identity](stated-identity.md), a node at a new address still started if its join list was unchanged, because one node must be able to move by itself.
A tester (a model) copied the directories of three stopped nodes, and started the copies on other ports with the original's join list, beside one original. All voters of each group
answered, so they elected leaders without proof, and acknowledged 48 records. The other two originals were then refused as second copies. When the copies stopped, no partition had a leader, and all 96 acknowledged records were unreadable.

One copy of a stopped node has the same disk, settings and answers as that node after a move, so no rule separates them. But the node knows that its address has changed and that
no operator has confirmed it. The fault was that such nodes counted for each other.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Every change of address needs `disk set-cluster` | A rescheduled pod would need an operator, and the command suspends all tokens. |
| Compare the directory's inode and birth time | A guess: a volume snapshot keeps both, and a real move with `cp` changes both. |
| The controller commits the new address before the node starts | After a power loss the controller needs all its voters, which may include the moved node. It also admits two copies from one replica set of a large cluster. |
| An unconfirmed replica reports a loss with its votes | It stops the election, but the copies would still have sessions. They would lock their originals out, and leave stamps that make those look like old disks. |
| Exit with code 2 if no majority answers | A node that has really moved would fail whenever it is the first to start. |
| **The node waits, without a session, until each of its groups has a majority of running members without it** | Chosen. A waiting copy changes nothing, on its disk or on any other. |

## Details

- The node calls its groups' hosts, its join list and its former address, and fetches newer metadata from any that has it. A waiting node does not answer as a member. The new address is stored only after the
  barrier, so a restart does not pass it. A group with two hosts needs the other one, and lost hosts do not count.
- A node that sees its own disk answer stays out until it is restarted. Otherwise it would take over at its original's next restart.
- Originals that start together answer at different times. After the second of three, the copy of the third has its majority. So the majority must last for three rounds, in which that original can still answer.
  No record depends on that delay: a copy that passes is one old disk.
- Three of four nodes that swap their addresses have no majority. They start if their former and new addresses form a cycle, because no original then has an address left. Counting every node at
  any stored address was the first idea, and is wrong: one copy at a stopped original's address would admit the next.
- A node could count only once it has caught up. Then a rolling replacement of pods that does not wait for that would block for good: the second waits for the first, which needs the second to get proof. So it counts once it has passed.
  Copies that start one by one, each after its original has stopped and while a majority runs, are that rolling replacement.

## Cost

A moved node starts 3 s later. Two nodes of one replica set that move at once now need the command, and a node that moves while a replica peer is down waits for it. In that state their common partitions
waited before too, but the node's other replicas did not.

## Tests

`ClusterCopyTest` has the copies of a majority with 3 and with 7 nodes, and the moves that must work. Each cold copy of a simulator seed first starts unprepared. `copy_with_original_join_list.py` is the tester's script.
