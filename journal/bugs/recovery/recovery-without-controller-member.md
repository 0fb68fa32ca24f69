# `partition recover` needed a replica of the controller

An independent tester (a model) lost node 1 of two. The command failed, and 400 intact records stayed unreadable.

**Cause.** The controller's only member was lost, and a group restarted only from a replica with entries.

**Fix.** Every node stores the metadata, and the controller's log holds nothing else. The recovery places an empty replica on a survivor, and restarts the group from it in a new epoch. Its first entry is the newest metadata.
Creating a new group instead would start at term 1, below the terms that the nodes have seen.

**Test.** `RecoveryTest.controllerRestartsFromTheMetadataOfANodeThatWasNoMember`. The script is `testing/faults/operator/recover_two_nodes.py`.
