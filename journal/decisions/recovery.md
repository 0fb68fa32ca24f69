# Recovering a group that has lost its majority

## Restarting Raft

The best survivor, by last term and index, appends a configuration with itself as the only voter. The usual
moves then add replicas. Three things make that safe against the rest of the cluster:

| Step | Without it |
|---|---|
| The lost nodes are retired first, and Raft ignores retired nodes. | Two of them that return are a majority of the old configuration, elect a leader, and overwrite the survivor. |
| The term jumps to the next multiple of 2^32. | The survivor may not know the last leader's term. Gateways would ignore its claim as stale. |
| The survivor must still be in the term that it reported. | A delayed request would shrink a group that has been rebuilt since. |

The controller's survivor can be behind the metadata that
other nodes have stored, and its last entry can even be an uncommitted delta with the same version number. So
a new controller leader compares its state with its node's copy, and logs that copy whole if it is ahead or
differs. In normal operation the two are equal.

The operator names the lost nodes. Taking every silent node as lost was rejected: a node that is only
restarting would be retired together with its data.

## Lost nodes that return

At first the controller restarted before it retired the lost nodes, and the metadata version then rose by one. Lost nodes that had
committed more versions overwrote the survivors' metadata when they returned (`LostNodeReturnTest`).

| Change | Result |
|---|---|
| Refuse the sessions of retired nodes | The survivor's metadata stayed. But the lost nodes ignored its lower version, and acknowledged a client's write. A node that only they had admitted was not retired, and still overwrote the metadata. |
| Also put an epoch in the upper half of the version, and refuse an unknown node id with an older version | Both tests pass. A delta across epochs is the whole metadata. |

The node that runs the command now publishes that version itself, before the controller restarts. Every other node has answered by
then, so none has a newer one, and the controller needs no exception to the first step above.

## A majority that elects no one

The command took every surviving voter for a usable one, and polled for ever if one lacked proof or had discarded a log longer than the
best survivor's. Each replica now reports its proof and the shortest log that it would vote for, and the command applies the election's own rule.
Restarting any group that stays leaderless for some time was rejected, because a slow election would then end its follows for nothing.

## Telling follows

| Option | Verdict |
|---|---|
| Never reuse an offset: leave a gap in every stream | Not built. It would also protect offsets that applications store, but the index and P4 assume contiguous offsets. |
| A resumed follow sends its last record's timestamp | Not built. Exact, but a disk read per follow after every reconnect. |
| An epoch in the metadata | Not built. Metadata and routes arrive separately, so a gateway could serve the new history under the old epoch. |
| The upper half of the term is the epoch | Chosen. It arrives with the route, and needs no new state. |

A client gets the epoch as one byte, which was the padding left in a gateway's 48-byte follow. The check is
coarse: a follow ends even if its own stream lost nothing. A new follow from a stored offset is not checked.

## Transactions

The recovered partition R has lost a suffix of its log, and Q is intact.

| State | Result |
|---|---|
| Q is undecided, R lacks the PREPARE | R logs a fence, and the transaction aborts. Nothing new was needed. |
| R is undecided, Q has not settled | Q repeats its vote. Nothing new was needed. |
| R is undecided, Q has settled and forgotten | It aborts at R. Q may also have aborted and forgotten, so committing could show a record that its client has since retried. |
| Q coordinates and has published, R lacks the PREPARE | Q got a no vote after its commit, and would have **acknowledged with offset 0** for the missing record. It now settles without offsets, which is reported as `HISTORY_CHANGED`. |
| Q participates and has published, R coordinates and lacks the PREPARE | A resend [gets `EXPIRED`](../bugs/recovery/pending-commit-over-recovery.md); at first it restored the missing half. Without one Q waited for ever, so after 10 s R confirms its leadership and releases Q. |

The last rule first failed in 5 of 12 seeds: it skipped ids with an attempt in memory, and Q's own repeated vote
creates one.

Not done: a partition with no survivor cannot be restarted empty.

One seed in ten ends with a recovery, with power losses of survivors during it. That found three things which
`RecoveryTest` had not:

| Finding | Result |
|---|---|
| A node that joined after a recovery took its first leader change for a new epoch, and ended its follows | The epoch is now recorded when a partition's first follow attaches |
| A follow of an intact partition kept a record that then aborted | [Early delivery](early-delivery.md) was removed |
| A commit that completed just before the loss, and whose result was lost with its gateway, returned offsets of lost records | Unchanged, and the manual now says so. A result can be delayed for any time, so this is an acknowledged commit in all but timing. |
| With one-round commits, the check took such a commit for a later one, because its timestamp was 16 ms after the loss | The trace showed that its first result was sent at the time of the loss. A new leader's timestamps lead cluster time by up to 100 ms, which the check now allows for. |
| A coordinator whose own stream was blocked until after the recovery acknowledged an offset that the lost leader had sent | An incomplete commit now discards its peers' offsets with their votes, and asks again. `MixedOutcomeTest` has the schedule. |

## Format levels

The level is one number in the metadata. `cluster upgrade` asks every member for its maximum, and the
controller drops the request if a node has joined since. No format depends on the level yet, so the test gives
simulated nodes a higher maximum.
