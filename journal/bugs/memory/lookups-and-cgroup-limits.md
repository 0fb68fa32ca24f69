# Slow or late name servers, and memory limits outside the root group

A review of the project's assumptions about other software (by a model) found these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With lookups of 5 s, Python's `connect` failed | Each attempt cancelled its lookup at the silence timeout | A lookup outlives its attempt, and the next attempt for that name uses it | `test_a_lookup_may_take_longer_than_any_attempt` |
| A `listen` name that did not resolve at boot left the service stopped | Exit code 2, after which the sample unit does not restart | Exit code 1 | `ServerOptionsTest.unresolvedListenNameIsAFailureThatARestartCanRepair` |
| A node limited to 200 MiB missed the options for small nodes, and peaked at 241 MiB | The launcher read only the root group of cgroup v2 | It reads its own groups and their ancestors, in both versions | `LauncherTest.findsTheMemoryLimitOfAControlGroup`, with a copy of the file tree |

Not counting a lookup as silence was rejected, because a dead name server would then delay the attempts at other addresses.

## Not fixed

The Java client needs Netty 4.2, whose `ManualIoEventLoop` is the base of its event loop, and 4.1 cannot share a class path with it. A shaded artifact seemed to be the only fix, but [a simpler one](../clients/client-needs-netty-4-2.md) was found later.
