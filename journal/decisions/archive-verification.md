# The archive has an identity, and every replica reads an object whole

Release 0.3.0 lost records through one changed bit, and through one node with a wrong `archive-url`. Its only check was a replica's read of the footer, in its own location. [docs/internals/archive.md](../../docs/internals/archive.md) describes the result.

## Options

Only the chosen rows were built.

| Option | Verdict |
|---|---|
| A digest alone | A directory has none, and it says nothing about the location. It is sent all the same. |
| A second row once a majority has the object | The first row of a wrong leader is then logged, and needs a third to withdraw it. |
| A random id in the metadata (chosen) | It also catches a mount that is absent on all nodes. It needs format level 2, and a copy of the archive has the same id. |
| One object for each node, of which a majority makes the archive (chosen) | It needs no message, so it works at level 1 and selects the location of the id. Objects stay behind when the setting changes. |
| Such objects with a heartbeat | They would not go stale, at one write for each node every few seconds for ever. |
| The voters verify before the row (chosen) | It catches a node that has missed a move of the archive, and a read from the uploader's own cache. No row is logged for an object that only the leader has. It needs level 2. |
| Only one follower reads the whole object | A replica would have to know at which level a row was logged, and trust another node's location. |

An existing archive gets the nodes' objects as they are upgraded, and its id after `tandem cluster upgrade`.

## What format level 1 lacks

- Before the first upload, any location that a majority shares is the archive, as at level 2. Afterwards [a node that misses its objects has a veto](../bugs/archive/majority-with-wrong-location.md).
- A location also counts if it has the objects of most of one node's partitions, so that [the first upgraded node archives](../bugs/archive/first-upgraded-node-fills-disk.md).
- A node that keeps an earlier location of the majority gives up its own copies for objects there. The others keep theirs, and the next leader uploads them again.

We first expected the nodes' objects to identify the location that they use now. A test in which two nodes changed their setting showed that the third still counts their old objects. Only the verification by the voters closes that.

## Cost

Three nodes with three partitions archived 180 MB in 23 objects. They shared 4 cores with a store in Python that added 20 ms to each request, on a busy machine. Each build ran three times, alternately.

| | Release 0.3.0 | Now |
|---|---|---|
| Uploaded | 180 MB in 23 requests | The same, and the id |
| Downloaded | 20 KB in 138 requests | 540 MB in 409 to 433 requests |
| Listings | 0 or 1 | 5 to 29 |
| From the first upload to the last | 1.4, 1.5 and 1.5 s | 3.6, 4.0 and 4.0 s |
| Until every replica had given up its records | 2.7, 2.8 and 3.0 s | 5.2, 5.3 and 5.8 s |

So a partition archives about 15 MB/s there, down from 40. Its upload, its own read and its peers' reads are in sequence. The customer's peak needs at most 7 MB/s for each of 48 partitions.

Two later rules add to that. A replica that is replaced [downloads the records that were archived without it](../bugs/archive/replaced-replica-discards-last-copy.md), and a sweep [uploads 34 bytes](archive-histories.md#the-owners-progress) if its partition has a new entry. Neither changes the path of an upload, so the table was not measured again.
