# Unrelated clients have no common order

## Problem

One client commits T1, and tells another outside the cluster. That one commits T2 to a stream of another partition, and T2 can get the lower timestamp. The two fault cases
showed it after leader changes, because a new leader starts at its predecessor's ceiling, up to 100 ms ahead of cluster time.

The argument that no fix exists: T2's partition receives no message about T1, and no clock is trusted, so it cannot tell this run from one without T1.

## Attempts to refute it

This review is model-labelled, and its author did not write the argument. The attempts were reasoned, and none was built.

| Attempt | Why it fails |
|---|---|
| A planned handover passes the exact clock instead of the ceiling | It would make both fault cases pass, since they use `node drain`. A kill has the same effect as before, so it hides the case without removing it. |
| Wait until cluster time has passed the timestamp, as Spanner does | Delivery must wait too, since a follower can be the one that tells. Votes spread the lead to every busy partition, so each leader change would delay the whole cluster by up to 100 ms. It is still unsafe: cluster time has no bounded error, and lags on a node that was suspended or has not yet heard of a forward step. |
| Sessions and gateways carry the highest timestamp that they have seen | The caller's own message can be faster than that gossip. It only makes the case rarer. |
| Tell every leader before the acknowledgement | Correct, but one unavailable partition then stops all commits. |
| Write the timestamp to a majority of the nodes before the acknowledgement, and read from a majority before a proposal | Correct, and it needs no leader. It is a timestamp service with two more round trips per commit, and with messages that grow with the cluster. |
| A timestamp service in the controller | Correct, with one more round trip. Commits are promised to work while the controller is down. |
| Repair only what readers see: restart a snapshot that finds a record shortly above its timestamp, as CockroachDB does | It needs the same bound on the error, and a busy stream always has such a record. The timestamps in the results stay inverted. |
| A new client, such as each command, first reads all leaders' clocks | It covers two commands in a script, but no two running clients, and every command would need every partition. |

The argument stands, in a more exact form: the order needs a bounded clock error, or a quorum that every two commits share. Both are possible, and each gives up a
promise: that safety does not depend on clocks, or that a commit needs only its own partitions. P3 promises neither this order nor anything that depends on it.

A second review checked it against the code of 0.3.1. `LeaderClock` still takes a proposal only from its own clock, cluster time and the client's `seen_timestamp`, and a commit still sends messages only to its own partitions.
Late proposals of released participants now add a second source of inversions, of at most 25 ms, which needs no leader change. The hold behind unlogged outcomes changes no timestamp. The argument stands.

## Decision

The guarantees state the limit. `answers/unrelated_clients_keep_order.py` replaces both cases. With the same trigger, it checks what P3 does promise to two commands or two HTTP callers:
a commit follows an acknowledged commit on a shared stream, and so everything that the other client had seen.
