# A new node ignores its cluster if that runs an older release

**Found by** an independent tester (a model), with `testing/faults/operator/join_with_older_cluster.py`.

**Symptom.** An old entry of the shared join list led to another cluster, which had been upgraded first. A new node started just before its own cluster's upgrade. It joined the other one,
and acknowledged 20 records there. With the releases swapped it joined the right cluster, but the older one also listed it as `joining`.

**Cause.** Older members send no cluster id. The node rejected their answers as malformed, and so saw only one cluster. They also ignore the id in a registration, and admit every node.

**Fix.** An answer without an id counts as a cluster that cannot be joined. The registration has a new command name, which older releases refuse. Without that, an older cluster that had
admitted a waiting node would hand it the id after an upgrade.

**Rejected.** Accepting an older member's answer like any other. The node would take an id from a cluster that it had not chosen.

**Cost.** The protocol changes, but only between releases that could not form a session anyway. All older clusters count as one. The node learns of them from one call to each join address,
so an older member that is down at that time is missed, as in the open case of `bugs/membership/new-node-joins-other-cluster.md`.

**Still open.** Release 0.1.0 refuses the connection of such a call, so it admits no node, but also counts as silent. The script shows the wrong join with `--first-release`.
No fix was tried. It would have to recognize that release by its error.

**Tests.** `BootstrapTest.memberOfAnOlderReleaseCountsAsACluster` and `nodeDoesNotRegisterAtAnOlderRelease`, and that script with and without `--other-is-older`.
