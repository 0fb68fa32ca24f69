# A follower read its store once per entry

**Found by** `SlowFollowerTest`, which failed in 12 of 12 seeds after the estimate of a stream's heap had grown by 16 bytes. The follower's backlog reached its limit of 4,096 entries instead of about 250.
The test had passed only because its 1,000 streams just fitted into the allowance for preloads.

**Cause.** A follower examined each queued entry once. A stream that was cached then could be evicted before the entry's turn, and then needed a read of its own.

**Fix.** Each miss examines all queued entries again, up to the limit of pending loads. The backlog is 228 to 317 in those seeds. Pinning the streams was rejected, because they would be outside the cache's budget.

**Test.** `SlowFollowerTest.oneReadServesAllQueuedEntriesDespiteASmallCache`, unchanged.

**Cost.** More lookups after a miss with a long backlog. They were not timed.
