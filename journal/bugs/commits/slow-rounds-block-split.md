# A split under load never finished on slow nodes

**Found by** the tester of overloads (a model), whose splits were pending for over 40 s on nodes that were short of CPU. `status` said that the transactions did not finish within a second.

**Cause.** A drain needs about four replication rounds, here and at the peers, but its timeout was a fixed second. With rounds of 400 ms every attempt timed out, and refused writes for that second.

**Fix.** The timeout is one second, plus eight of the leader's recent rounds, plus the loop's `LatencyTimeout`, which covers slow peers. A cluster with rounds of 5 ms gets about a tenth more.

Doubling the timeout after each attempt was rejected. A transaction in doubt would then make the partition refuse writes for ever longer, without any gain.

**Cost.** A slow partition refuses writes for as long as its drain takes, which is now several seconds.

**Test.** `SplitTest.splitFinishesUnderLoadAlthoughSyncsAreSlow` fails in both cases without the fix. The tester's runs also had faults, so other waits may have added to theirs.
