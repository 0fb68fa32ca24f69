# The Java client does not load with Netty 4.1

[An earlier review](../memory/lookups-and-cgroup-limits.md) found this. Spring Boot 3 forces Netty 4.1 on every dependency.

**How it showed.** Creating a client threw `NoClassDefFoundError`.

**Cause.** `NettyEventLoop` steps Netty's `ManualIoEventLoop`, which is new in 4.2.

**Fix.** Without that class, `LegacyIoLoop` runs Netty's own loop on the client's thread, and runs the client's tasks in the callback that precedes each wait.
The phases keep their order. The host name check of TLS is now set on each engine, because the builder of older releases lacks that setting, and
4.1 checks no name by default.

A shaded artifact was rejected: each application would have to find and choose it, and it would hide Netty from their security updates.

**Test.** The build runs the tests of `tandem-protocol` a second time with Netty 4.1.85. All of `NettyEventLoopTest` fails there without the fix.

**Cost.** With Netty 4.2 the same steps run as before.
