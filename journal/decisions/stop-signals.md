# When a node may stop

## The problem

Three signals told an operator to go on, and each had its own rule. `safe-to-stop` was right in the testers' runs. `/rejoined` approved steps that lost up to 733 of 4,000 records, `healthy` approved a cluster that one crash stopped, and the chart's rolling update waited for neither.

## The probe

Kubernetes uses one probe both for the disruption budget and for the Service. It must therefore fail on some node whenever a stop would harm, and on no healthy node.

| Option | Result |
|---|---|
| The probe runs `safe-to-stop` for its node | One failed pod makes the two healthy ones unready. Each probe without a credential would also ask every node. |
| Set the flag later | It fixes the replaced volume, but not a disk that stalls afterwards. |
| Fail for every replica that is not a caught-up voter | A partition without a majority takes its surviving node out of the Service, and a rebuild takes out all its destinations. |
| **Each node answers for the voters that it must supply** | Every missing voter is blamed on exactly one address: its own, or that of the move's source. If all members pass, every group is whole. |

The probe must not fail in an overload. Three nodes and the load generator shared four cores, with an offered rate of 80,000 exchanges a second for 25 s. They committed 266,000 in all, and all 258 probes passed.

A replica without a leader cannot know its lag, so it keeps its last result while it has proof. That needs no timer, and a restarted node starts with "no".

That was not enough. The simulated operator found a node whose disk had hung for the rebuild delay, and which passed 110 ms after the disk's return: it had not yet learned that its groups had demoted it. A waiting time would only make that rarer. `RejoinCheck` instead asks the node's peers for their reports after each absence, and applies the rule of `safe-to-stop` to them.

Its first version accepted the node's own report when no peer had answered yet, so it now needs a majority of each group.

The operator also found that a node whose round trips take over 500 ms passed the probe, although no election with it ended in 90 s. A slow node with a delay above 400 ms therefore counts for no signal.

It found one fault in `safe-to-stop` too. With one member lost, that approved the destination of a drain, which was promoted during its graceful stop. The source was then demoted, and one of two voters was gone. The check now covers the configurations that a running move will pass through.

A node with a stalled disk also resolved an address by its stored metadata, and so approved the stop of an earlier disk at that address. `safe-to-stop` now refuses if the latest metadata has another node there.

That majority made healthy nodes fail after a pause, for as long as one of their partitions had lost two voters. A voter is now left out if both this node and a peer that accepts writes find it down, because its own probe fails then. The node asks again as soon as that voter is up.

"Every missing voter is blamed on one address" was false after a growth and after a recovery, where a voter has no source or a retired one.

| Option | Result |
|---|---|
| Blame the destination of such a move | This was the suggested fix. It misses the groups whose move has not been planned yet, and after a recovery without new nodes every survivor is a destination and leaves the Service. |
| Blame the remaining voter | It takes the only node with the data out of the Service. |
| **Blame the newest member** | It follows from the metadata alone, and costs one pod, which is usually an empty one. |

The flag remains only for the leaderships that return after a start, which concern latency and not safety.

## A link with only one relay

At first neither the probe nor `healthy` considered the only relay of a broken link, because that is no node's fault. Both then [approved a stop that ended all commits](../bugs/commands/safe-to-stop-only-relay.md#the-other-two-signals). Only the last option was built.

| Option | Verdict |
|---|---|
| Fail the relay | A disruption budget allows the eviction of the one pod that is not ready, which is the harmful step. |
| Fail both ends | It takes two of three pods out of the Service. |
| Fail the end with the higher id | If node 1 keeps only one link, every other node fails. |
| Fail for every relayed session | One broken link among 48 nodes would block all rollouts, although it has 46 relays. |
| Decide from the node's own links | It cannot tell whether a second neighbor reaches the peer, or has `no-relay`. |
| Each end polls all nodes | One node with one link would make 999 nodes poll 1,000 each. |
| **Fail the end with more relayed sessions, after a poll of a sample** | Stopping that end is safe. A relay outside the sample does not count, so an error is on the safe side. |

`LinkGraph` has the rule for all three signals. A node polls only while it has a relayed session, once a second or once in 10 ms for each member. Its probe fails from a change of those sessions until the next poll has ended, which is far below the chart's three failed probes.

The fix's tester (a model) found its price (FL3-2). After a pause of 2.5 to 4 s, a session reopens through a relay until its direct probe succeeds. In 3 of 4 such pauses, a healthy node failed its probe for 0.56 to 0.73 s. A grace period would remove that, but a node that returns beside a broken link would pass during it, and a rollout acts at the first approval. We kept the rule.

## Who counts as a member

The minority rule protects no data, because each group has its own majority. But it is a promise, so the change was modelled before it was built.

| Option | Result |
|---|---|
| Only report the risk | The runbook's "needs no action" stays false. This remains for format level 1, where nodes of 0.3.0 count every member. |
| Derive the count from "long down and without a placement" | This was the suggested fix, and it is wrong. Three of seven nodes can hold the controller's majority. They mark the other four as long down, and one of those without a placement makes it 3 of 6. |
| Let a minority mark no node as long down | It would no longer rebuild the partitions that it still has. |
| **A separate mark, which only a controller with half of the members sets** | A side cannot change its own verdict. `MemberCountTest` checks that for every cut of up to 8 nodes. |

## The chart

| Option | Result |
|---|---|
| A hook that requires `healthy` | It misses `rollout restart` and a pod that fails during the rollout. It also blocks the rollback that would repair the cluster. |
| `OrderedReady` | No first pod becomes ready alone. |
| `maxUnavailable` of the StatefulSet | It needs a feature gate. |
| A preStop hook that waits for `safe-to-stop` | The waiting pod has already left the Service, the wait ends with the grace period, and two pods can pass at once. It would also hold up an uninstallation. |
| **`OnDelete`, and a script that evicts** | The budget serializes it with drains of machines. It costs one more command. |

Once all volumes are empty, nothing in the cluster remembers that it existed, and a rollback or a GitOps tool applies old manifests again. No Job of `init` can tell that from an installation, so the chart has none.

Two things showed only with the real programs. Server-side apply cannot remove the defaulted `rollingUpdate`, so the first upgrade needs a patch. And Helm leaves a rollback pending when its hook fails.

## The simulated operator

`bin/simulate --rollouts` picks one signal for each seed. It crashes, stops, pauses, starves and isolates nodes, cuts and resets links, hangs disks, steps clocks, and adds, drains, removes and splits. The operator stops, kills or reboots the approved node, or replaces or rolls back its disk. After 5 s, in which the faults can be detected, they end at random times, and the operator acts at the first approval. The faults then stay as they are, and every group that had a leader and a quorum must commit without the stopped node.

Most of its first 9 failures in 500 seeds were mistakes of the test: its transactions spanned partitions, so one that the faults had stopped kept the other streams in doubt.

It has no damaged or full disks, and no machine that is reverted with its memory. It reboots no other node while a replaced disk is rebuilt.

Seeds 1 to 1,000 passed before the last fix, and seeds 1,001 to 2,500 ran after it, with the code of "Do not approve the stop of an earlier disk at the given address" before its rebase. None lost a record. Two failed, and neither was a fault of a signal: [an election that outran a slow voter](../bugs/membership/election-outruns-slow-voter.md), and [a new leader with a backlog](../bugs/membership/new-leader-with-apply-backlog.md).

After the rule for relays, with links cut for every signal, seeds 100,501 to 103,750 ran on the code of that time, in four builds. Only the last 1,000 of those 3,250 had stopped and starved nodes, resets, wrong clocks and rolled-back disks, and so had seeds 1 to 120. None lost a record. **The aim of 20,000 seeds was not reached,** because 250 seeds took 2 to 11 minutes on a busy machine.

One seed failed, 103,663, and its trace shows a mistake of the test. One voter was paused and one had rebooted, so the faults alone had taken the majority with proof. The third had resumed from a pause 0.1 s earlier and still took itself for the leader, so the test expected commits. The approved node had no replica. A second reading of the trace confirmed that: the rebooted voter had no proof, and the leader resigned 0.28 s after the step.

A group now counts as available before a step only if its leader has a majority of responsive voters with proof, or all of its voters. No other group can commit, whatever the operator does. The seed passes with that.
