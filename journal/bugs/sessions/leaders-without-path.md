# Two leaders without a common neighbor left transactions in doubt

## Finding

An independent tester (a model) cut four of the ten links of five nodes. Every partition had a leader, but 28 of 300 exchanges never finished.

## Cause

A path had at most one relay, and both leaders passed the minority rule.

## Fix

After a failed relayed dial, the next lets the relay forward over a session that is itself relayed. That is a second choice, because each further
hop adds load and resets. No cycle can form: a tunnel opens only over established links, and each end closes it when its session with the relay is reset.
`safe-to-stop` now looks for any chain of relays.

Making one leader step down was rejected. The two cannot agree on which, and a gateway without a path to a leader would still fail.

## Tests

`FaultyLinkTest.endsOfAChainOfLinksGetASession` and `StatusAccuracyTest.nodesWithoutACommonNeighborCommitThroughSeveralRelays`. On real
processes: `testing/faults/history/leaders_without_path.py`.

## Cost

Each level of nesting adds one round of failed dials, which takes 2 to 4 s. The large messages of such sessions have
[a budget for each depth](../memory/memory-leads.md). With `no-relay`, a cut link still leaves no path, and `status` says `unavailable`.
