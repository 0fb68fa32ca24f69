# A wrong location counted as the archive if a majority shared it

**Found by** the author of the archive's identity, a model, as a limit of format level 1.

**Symptom.** All nodes of a cluster with archived records were restarted with an empty location. They archived further records there, and gave up their own copies. `tandem cluster upgrade` would then have committed that location as the archive.

**Cause.** Until the id is committed, the objects of a majority made a location the archive. Every node wrote its object anywhere, and the sample of its own objects could only speak for a location, never against it.

**Fix.** Unless a location is adopted, each check compares it with the node's sample. A node that finds none of its indexed objects writes a veto there, which stops every member, also those whose partitions have archived nothing yet. An adoption overrules it, by a node whose sample matches or by an operator.

**Rejected.** Withholding only the node's own object fails in two ways: most nodes of a large cluster may refer to no object, and a former location has the objects of all nodes already.
Pending uploads cannot count for a veto, because a leader of release 0.3.0 may have logged one that is not in the right location.

**Tests.** `emptyLocationOnAllNodesGetsNoRecord` and `formerLocationOfAllNodesGetsNoRecord` in `ArchiveVerificationTest.Level1`, and `outside/majority_with_wrong_archive_url.py`.

**Cost.** Until the id is committed, each loop reads one page of the index of up to 32 replicas in each minute.

**Limit.** A veto needs its node to have started with that location. If a majority without any archived record changes its location first, its partitions archive there until a node with such records follows.
