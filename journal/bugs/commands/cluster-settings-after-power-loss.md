# `cluster start` refused its directory after a power loss

**Found by** an independent tester (a model). After a power loss 10 s after `cluster start`, `cluster.json` had 0 bytes, and the command exited with code 2.

**Cause.** Every start overwrote the file in place, without a sync. The certificate commands renamed their files into place, but did not sync them either.

**Fix.** Both now use `FileTrees.replaceFile`, which syncs a temporary file, renames it and syncs the directory.

**Tests.** `ClusterCommandsTest` checks that the file is replaced. Only `testing/faults/operator/local_cluster_power_loss.py` checks the sync.

**Cost.** Two syncs per file.
