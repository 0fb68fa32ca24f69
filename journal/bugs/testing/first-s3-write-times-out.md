# The first write of the S3 tests timed out

`.ci/run` found it, in one of two runs. The first test's first write exceeded the new timeout of 10 s for a request. That test took 5.8 s in a separate run, and all later ones take under a second.

The cause was not traced, and may be in the new SeaweedFS server or in the new JVM. `S3StoreTest` now repeats one write until it succeeds, before its tests begin. No assertion or timeout has changed. Nobody has reviewed that change.
