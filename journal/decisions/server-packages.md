# The server's packages

## Problem

The server had 23 flat packages, and only cycles between them were forbidden. A commit rule was spread over six of them,
`cluster` had about 70 classes, and `core` and `data` named no job. The import graph also had edges that prevented layers.

## Decision

There are eight layers, which [the architecture](../../docs/internals/architecture.md) lists and `ServerPackagesTest` enforces. They are
packages of one Maven module, because a test gives the same rules as eight modules without new artifacts.

| Edge | Fix |
|---|---|
| The control plane imported `DataPlane`, and so the gateway | It reads three figures through `PartitionMetrics`. `Node` starts the retention coordinator. |
| The control plane imported retention and the scrub | `PolicyStore` and `ScrubStatus` are in `kernel`, with the balancer's two message types. |
| Record repair imported the gateway's request client | `UpstreamRequests` is in `messages`. |
| Snapshots imported the leader for one callback | `DamageListener` is in `partition.index`. |
| The session layer knew the `SETTLED` message | The partitions declare it with `Messenger.markDeferrable`. |
| Clients were admitted in `session` | `ConnectionAcceptor` is in `node`. |
| The gateway imported a partition's store keys | `getSuccessor` is in `StoreKeys`. |

The classes were moved by a script, which used the compiler's symbol table to make public only what another package uses.
Four final fields became public, and no mutable one.

## What stays in one package

- **`replication`.** The plan had `.group`, `.checkpoint` and `.transfer`. All three would use the mutable fields of `GroupState`,
  and `HostServices` and `ReplicaGroup` refer back to the other two. A split needs public mutable fields and has cycles.
- **`session` and `gateway.follow`,** whose classes also assign each other's fields.

`control` has more subpackages than planned. Without `.context` and `.command`, its parts would import the package that wires them.
Without `.placement`, `.bootstrap` and `.controller` would import each other.

## Check

Seeds 1 to 100 had the same trace hash and event count before the move, after it, and after the renames. The hash covers the time of
every event and the bytes of every connection, so the new text of one error was left out of that comparison.

## Code for builds before 0.1.0

The plan was to delete all of it, but only two fallbacks in messages could go: a handshake without a message version, and a report
without the scrub's status.

Release 0.1.0 opens a directory of format 1 and raises its version without rewriting its contents. A directory of 0.1.0 can therefore
still hold the key table of format 1, metadata without a format level, and retention operations of version 0. Their decoders stay, with
`data-format-1.zip` as a test. `AdvanceClock` is written again, for age marks and snapshot reads. Format levels stay, because
`cluster upgrade` and the field `format_level` are released.
