# A transaction gets the result of another one with the same id

An independent tester (a model) found this in 8fe76806, with a Python client in a virtual machine that was cloned or resumed from a snapshot.
The same happens to a client whose id the holder of another token has matched.

**How it showed.** 20 of 20 exchanges succeeded with the other machine's offsets, and were in no stream. In the simulator, a token
also got the offsets of a transaction on streams outside its grants.

**Cause.** Leaders and gateways matched a result to a transaction by client id and sequence alone.

**Fix.** Every path that hands a result to a transaction now compares more.

| Path | Check |
|---|---|
| A repeated `PREPARE` | With another submit time or digest it gets `EXPIRED`. Released clients then take a new sequence, or report an unknown outcome if they had sent it twice. |
| Its successors | They abort (`ReusedIds`), because they would take the other transaction for their predecessor. |
| `RESULT` at the gateway | It carries the digest, because a new connection can have the old one's sequence in flight. |
| A no vote | It carries the submit time. Otherwise a participant passed on the other transaction's `DUPLICATE`, which is a success. |

A leader sends no vote when it refuses a reused id. That would be quicker than the peers' query, but could abort the original.

**Test.** All cases of `ReusedIdTest` fail without the fix. In 1,000 seeds of a build that stopped at any refusal, no honest
retransmission was taken for a reused id. The tester's script, `answers/resumed_client_loses_commits.py`, passes in both of its cases.

**Cost.** `RESULT` grows by 4 bytes, and a no vote by 8. No stored format changes.

## Aborts in the same microsecond

The first fix left a stored abort without a digest, which its author noted. A clone with the same sequence and submit time got the other's
failed condition, or its `DUPLICATE`, which is a success for records that were never written. An abort with a final reason now has the digest,
in the stored result and in the no vote, for 4 bytes. A retryable abort needs none, because it is true for every content of its id. Aborts of
data format 4 are still matched by time, for one retry window. `otherContentOfTheSameMicrosecondDoesNotGetADuplicate` and
`otherContentDoesNotGetADuplicateFromAParticipant` fail without it.

## Successors of a transaction that the leader has not seen

`ReusedIds` is in memory, so after a change of leader a clone's successor committed behind the other copy's transaction (KN19). The same needs no change of leader if the clone's own predecessor was lost on its way, or refused by its gateway. The last option was built first.

| Option | Verdict |
|---|---|
| Log the refusals | It misses a predecessor that no leader has seen. |
| A new leader trusts only a predecessor that was sent to it again | The other copy can be the one that sends it. |
| The gateway adds the predecessor's digest | It would also cover released clients and the same microsecond. But a successor can cross its predecessor's refusal, so each connection would have to remember every refusal, which are most in an overload. |
| **The client names its predecessor's submit time** | No node needs new state, because attempts and results have that time. |

The value travels in the `PREPARE` message at format level 2, and is not logged. Without the two checks in `Admission`, both cases of `successorCommitsOnlyAfterItsOwnPredecessor` with a clone fail, and the two without one pass. A transaction with a predecessor grows by 3 to 6 bytes from its client, and by 8 between nodes. The time for that was not measured.

## Successors of the same microsecond

The submit time left the clones that submit a sequence in the same microsecond, and the clients of release 0.3.0. So the gateway now adds the predecessor's digest after all, for 4 more bytes between nodes.
It takes it from the transaction in flight, or from `UnresolvedCommits` after an answer without an outcome. A refused predecessor gets a digest that matches nothing. After a final answer no check is needed, because that answer has matched the digest.

The objection above was the memory for refusals. An entry ends when its sequence is sent again or finished. Above 1,024 entries the lowest is dropped, and a successor at or below it aborts retryably, unless its predecessor is in flight.

| Rejected by reasoning | Reason |
|---|---|
| Remember only the highest sequence without an outcome | In an overload that covers every predecessor, so each successor that crosses a commit's result would abort. |
| Abort every successor of a `RESEND` | A new leader now waits for such predecessors, so that a handover aborts nothing. |
| The client sends the digest | Three clients would compute the gateway's checksums, and released ones would stay exposed. |

The three cases of `ReusedIdTest.successorOvertakesNo…` with other content fail without it. None ran on real processes, whose clocks cannot be made to agree to the microsecond.

## What remains

- Before `tandem cluster upgrade`, only `ReusedIds` tells predecessors apart.
- Clones still share their promises. The one with lower sequences is refused until it has caught up, which can take longer than its timeout.

Three ways to stop the search for an id were rejected. A [fourth](../clients/matched-client-id.md) was built later.

| Option | Objection |
|---|---|
| Key the hash with a secret of the cluster | Released Java clients compute `getClientId()` themselves. A client that lives through the upgrade would change its id, and store its pending commits twice. |
| Use a hidden id inside the servers, and show the old one in records | The same duplicates, and streams would no longer be sorted by the visible ids. |
| Store each id's owner in the partitions | The other client can claim the id first in any partition that has not seen the owner lately. |
