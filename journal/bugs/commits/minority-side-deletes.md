# A minority side trims and deletes

An independent tester (a model) found this in 8fe76806.

**How it showed.** Two of nine nodes, which held a partition's majority, refused commits but executed `trim` and `delete`, in 3 of 3 runs.

**Cause.** Only commits checked `isAcceptingWrites`.

**Fix.** Gateways and leaders apply one check to commits, trims and deletes; a leader does so just before it logs the row. Retention
starts no pass there and ends a running one. `drain`, `retention set` and `token create` are refused too.

**Test.** All cases of `MinoritySideTest` fail without the fix. The script is `fleet/minority_side_deletes.py`.

**Cost.** While most nodes are down, nothing frees disk space.

Membership changes stay possible for a controller that has its own majority. Nodes that are down count as members, so `remove` and
`recover` are the only way out after most nodes are lost. Such a controller also still plans rebuilds after the rebuild delay, which changes no stream.
