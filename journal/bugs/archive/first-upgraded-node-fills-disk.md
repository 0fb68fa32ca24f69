# The first upgraded node archived nothing, and its full disk stopped all writes

The tester of the archive's fixes (FA2) found this regression. Commits failed with `DISK_FULL` after 159 MiB on logs of 200 MiB.

## Cause

A location counted only with the identity objects of a majority, and nodes of release 0.3.0 write none.

## Fix

At format level 1, a node without that majority samples the objects that each of its replicas refers to. If its location has those of more than half of the partitions, it writes `identity/adopted`, and the location counts.

The first version adopted any location with an object of the cluster. That includes the wrong location of a node that has uploaded there as release 0.3.0, which `outside/archive_in_mixed_cluster.py` forbids.

## Tests

`ArchiveVerificationTest.firstUpgradedNodeGoesOnArchiving` and `locationWithOnlyOneNodesUploadsIsNotAdopted`, and `outside/first_upgraded_node_fills_disk.py`.

## Cost

A wrong location counts if its node has been the only uploader of most of its partitions. The other replicas then keep their records. If no replica of the node refers to an object, it still waits for an old leader's upload or for a majority.
