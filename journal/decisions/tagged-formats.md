# Tagged formats, pinned layouts and version ranges

## Problems

- Hand-written values grew by impossible values and by remaining bytes, so two changes could not both extend one. Three changes wanted new fields in the cluster metadata on the same day.
- Format 5 was raised once, at the start of the work on 0.2.0, and its layouts kept changing. Commit d79643ec wrote checkpoints that lack one list. A tester (a model) opened them with
  the release, and 47 of 48 partitions halted. No test tied a layout to the number, and a node opened every lower number.
- Peers refused any other message version, so every release had stopped the cluster. The format level existed, but nothing depended on it.

## Protocol Buffers

| Option | Result |
|---|---|
| The lite runtime | Rejected without a trial. It has the same class names as the full runtime, and the testkit runs a node in the JVM of applications that often have the full one. |
| The full runtime | Chosen. Its generated parsers use no reflection. The schemas have no map fields, and the node calls no method that needs a descriptor. |
| Tagged fields by hand | Rejected: it would be one more codec, without a schema that a test can pin. |

Protocol Buffers keep unknown fields, but the node converts messages to its own records and would drop them at the next write. An unknown field can also be a restriction, such as a token's expiry.
So it is an error. Finding one at any depth normally takes reflection. `Protos.parse` instead discards unknown fields and compares the size with the input's, which is exact because
the same library writes all values. Status reports are the exception, because `cluster upgrade` must read those of newer nodes.

A stream's cursors stay one `bytes` field in their old encoding. As a repeated field, each load would allocate objects for all of them, which the compact form was built to avoid.

Old stream values start with a varint. A new table would have needed a rewrite of all streams at the first start, or two lookups for every stream. New values start with `80 00` instead, which no
shortest varint does. It is one more impossible value, but the last for this table, and costs two bytes.

Heartbeats, probes and the small fixed control messages stay hand-written, because their conversion would have deleted no code.

## Pinning the layouts

| Option | Result |
|---|---|
| Only an archive of each format | It shows that new code reads old data. It misses an added field, which an older build with the same number cannot read. It is kept, and now required for every readable number. |
| A hash of the encoders' sources | Rejected: every rename would need a new format. |
| A dump of a simulated cluster's disks | Rejected: every change of timing would alter it. |
| Samples from the real encoders, the lists of codes, and the schemas without their field names | Chosen. The samples of the rows are also applied and checkpointed, which covers the partition's tables. The test fails if a row type has no sample. |

The update flag writes only a missing file, so the short way to a passing test is to raise the number. The test does not see a new hand-written value that has neither a sample nor a listed code,
nor the parity, backup and continuity files.

A list of readable numbers replaced "any lower number", so that an unreleased format needs no migration. Format 3 left the list, because it was never released and has no archive.

The number 5 stays ambiguous. A node opens such a store read-only and decodes each partition's checkpoint before it raises the number. A build of that time that was killed before its first checkpoint is not recognized.

## Versions

The first design let each session use the highest common version. That cannot drive an encoder: a message is encoded before its session exists, and a row is replicated to later members and
stays in the log. Only a version that all members have is safe, and that is the format level. So level and message version became one sequence. The handshake only checks that the ranges overlap,
and each node's range starts at the cluster's level. A node that goes back to an older build before it has stored the new level is then refused by all that have.

No second version exists yet. The simulator's mixed ranges therefore test the handshake and the gate, and not two encodings side by side.
