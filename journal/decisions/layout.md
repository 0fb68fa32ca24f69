# Modules and the archive

Release 0.1.0 had 21 directories at the root, with `client` beside `clients`. The command line depended on
the benchmark module, which held local clusters, the server's JVM options and the certificate authority.
So every node had the checker, the testkit and code that damages data directories on its class path, and the
storage jar contained fault injection.

The modules are now grouped by role ([architecture.md](../../docs/internals/architecture.md)). Users' imports and Maven
coordinates did not change, which is why `server/node` is `tandem-server` and `tools/json-formats` is `tandem-json`.

## The benchmark's commands

`tandem demo` and `tandem bench` are documented, so they stay in the archive. The dependency is reversed: the
benchmark module depends on the command line, and adds its commands through the service `CommandProvider`.
The command line searches for providers only if the first argument is none of its own commands.

| Option for the server's class path | Result |
|---|---|
| A second archive for benchmarks | Not built. `tandem demo` is the first command of the manual. |
| Subdirectories of `lib/` | Not built. `java -cp 'lib/*'` is documented, and would lose the testkit. |
| The `Class-Path` in the manifest of the command line's jar | Chosen. Maven writes it from the POM, so no list needs maintenance. |

Other commands still use `lib/*`. `bin/tandem` passes the server's class path to `LocalCluster` in a system property.

The AOT cache works as before: a `status` with an invalid address loads 177 classes from jars, in 0.1.0 and now.
Three alternating rounds of ten `read --help` took 498 to 597 ms per command in 0.1.0, and 532 to 585 ms now, on a busy machine.

## Storage in memory

The storage module's own tests need `storage.memory`, so a separate module would form a cycle, or take the log's tests
away from the log. It is in the storage module's test jar. The costs are that NullAway no longer checks it, and that
`bin/simulate` compiles the storage tests.

## The rules

`ArchitectureTest` has a module of its own, because no other module sees both the benchmark and the testkit. It checks
the classes' dependencies and the POMs, since an unused dependency would still reach the server's class path.

## The archive

Without JCTools, which nothing imported, and BoringSSL for four other platforms, `lib/` went from 65,280 to 60,016 KiB.
The native libraries are excluded when `lib/` is collected, so the published POMs still resolve them.
BouncyCastle stays for `tandem tls`, and the journal and the workloads stay because the manual refers to them.

## Continuity files of short-lived clusters

A node's continuity file must outlive its process ([old-disks.md](old-disks.md)), so a node never deletes it when it stops.
One development machine had about 560 entries in `/dev/shm`. Whoever discards the data now deletes the file.

| Cluster | Method |
|---|---|
| `demo`, `bench` and Java tests | Delete the files whose names have the hash of a path in the cluster's temporary directory. This covers the earlier disks of a wiped node. |
| The testkit | Each node deletes the file that it opened. The caller chooses the directory, and another container could use the same path. |
| Scripts and Python tests | Set `TANDEM_CONTINUITY_DIR` to a temporary directory. |

Deleting files without a data directory at a node's start was rejected: a node cannot see the directories of other containers.
`cluster stop` and `bench --keep-files` keep the data, and so keep the files.
