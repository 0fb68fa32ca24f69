# One unavailable partition stopped all commits of a TypeScript client

The tester of the clients found this (CT3-7).

**How it showed.** A client offered about 600 commits of 16 KB a second, half of them to unavailable partitions. After about 15 s, all 5,000 commits to the healthy ones got `OVERLOADED`. Python committed all 5,000.

**Cause.** The client never dropped a transaction that waited for an outage, because it had no stopped senders [at first](../../decisions/typescript-client.md). It has had them since the fix for quotas.

**Fix.** `OutageShare` applies the rule of the other clients. Once a partition has refused for 5 s and another commit needs the buffer, the newest unsent transactions beyond half of it are dropped, and their senders stop. It scans the waiting transactions at most five times a second, where Java keeps an index.

**Tests.** The scenario `test_outage_leaves_half_of_the_buffer_to_other_senders`, "drops the newest commits of an outage once another needs the buffer", and `groups/typescript_outage_stops_healthy_commits.py`. With the drop disabled, the first two time out.

**Cost.** A TypeScript application can now meet a stopped sender after a long outage, as one in Java or Python does.
