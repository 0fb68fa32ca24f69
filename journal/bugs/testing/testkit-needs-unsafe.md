# The testkit did not start with the documented JVM options

The tester of the manual (US5) found it. `EmbeddedCluster.start` failed after about 30 s, with a `NullPointerException` at a node's first `WELCOME`.

## Cause

The reused buffers extend a class of Netty that needs `Unsafe`, which Netty does not use on Java 25 without an option. The launcher and all tests set that option.

## Fix

Without `Unsafe`, the allocator reuses no buffer, and passes every request to Netty's pool.

## Tests

The testkit's own tests now run with only the documented option; `user/testkit_fails_with_documented_options.py`.

## Cost

None for nodes that the launcher starts.
