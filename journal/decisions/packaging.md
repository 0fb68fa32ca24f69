# Packaging: one launcher for a checkout and an archive

The archive is a checkout's build directory plus the same `bin/tandem`, which skips the build when there
is no `pom.xml`. Only this design was built; the others were rejected on these grounds.

| Option | Verdict |
|---|---|
| A Maven assembly with its own start script | A second list of JVM options to keep equal to the first. |
| One shaded jar | Still needs a script for the JVM options, and hides the dependencies' versions. |
| A bundled runtime from `jlink` | Ties the JDK's security updates to Tandem's releases. |
| Shipping the AOT cache | It is valid only for the JDK build that wrote it, so the first client command creates it. |

The Maven artifacts are a directory inside the archive, copied from the same jars. A project can name it
as a `file:` repository, and nothing has to be published or installed.

`EmbeddedCluster` is a module of its own, because it needs both the server and the client, and neither
may depend on the other. It takes ports below the ephemeral range: a killed node's port could otherwise
become the source port of an outgoing connection before the node restarts.

`packaging/test-archive` extracts its two programs from `docs/operations/installation.md`, so that page cannot
drift from the product. The systemd unit has been parsed by `systemd-analyze verify`, but never started.
