# Contradictions in the manual of 0.3.0

A reviewer who wrote none of release 0.3.0 listed 23 pairs of statements that cannot both be true. For each pair we asked whether users need the stronger one. This comparison is by reading, and model-labelled.

| Id | The pair | Outcome |
|---|---|---|
| D16 | A read is one snapshot, but a read by prefix omits trimmed records. | **The product changed:** [it is exact or fails](../bugs/reads/prefix-read-mixes-timestamps.md). |
| D18 | A name needs `read`, but `/v1/node` shows it to `monitor`. | **The product changed:** [it is hidden](../bugs/security/monitor-token-sees-names.md). |
| D21 | Every queue has a limit, but a TypeScript host and a sweep have none. | **The host has budgets.** The sweep's list remains, and is among the limits of the design. |
| D22 | A node serves tens of thousands of viewers, but the sample unit allows 13,000. | **The unit allows 524,288 files,** which is systemd's usual hard limit. No run has used that unit. |
| D28 | Nodes find credentials as the SDK does, but no web identity. | **The product changed.** Both pages except only SSO. |
| D15 | A restore revives no token and shows no part of a transaction, unless a step is skipped. | **Nodes detect most restores.** Volume snapshots after a reboot are a known issue. |
| D13 | A sender's order holds, but not under `failFast`. | P3 names the exception. An application asks for `failFast` so that its sender goes on, so the order cannot hold as well. |
| D14 | A minority never commits, but a restored first node serves alone. | P8 names the exception, which is a known issue. |
| D19 | A majority is available, but waits after a reboot. | The concepts say so. The wait is what keeps a rolled-back disk from voting. |
| D17 | A deleted stream ends a follow normally, but TypeScript throws. | The guarantees say so. A change would end loops silently in programs that catch that error today. |
| D2 | A stalled follow delays nothing, but follows that catch up do. | These are different cases, and the guarantees now separate them. |
| D20 | The chart's example is a setting that a formed cluster ignores. | The example is another setting. |
| D27 | A dead node needs no action, but nothing is rebuilt without a spare node. | The runbook states the condition. |
| D29, D30, D31 | Compression by "clients"; a dead letter's headers; the table of limits | The pages name the exceptions and the two missing limits. |
| D3, D23, D25, D26 | Two figures for late expiry, growth, a cut-off node and `max-stored` | Each page has the worse figure, or links to it. |
| D24 | A p99 of 22 ms on three nodes, and 45 to 80 ms during checkpoints | The performance page gives each run's length, and the limits of the design no longer have the second figure. |
| D32 | The help of `safe-to-stop` names only one of its conditions. | The help covers the cluster too, and asks for a working majority. |
| D33 | A punctual gateway gets 5/10 of the silence timeout in Java, and 6/10 in Python. | Unchanged. The manual says "about half". |
