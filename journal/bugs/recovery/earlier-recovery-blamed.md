# A commit blamed a recovery from before its start

## Problem

In seed 500488 (189355fa), a commit of two partitions got `HISTORY_CHANGED`: "some of its records may be missing". One of them had been recovered 0.8 s *before* the commit began.

The coordinator's leader crashed after it had published the transaction. The participant forgot the id after the retry window of 2 s. The next leader
asked for the participant's offsets, and got none. That means either `EXPIRED`, if the participant has forgotten them, or `HISTORY_CHANGED`, if a recovery has lost them. The leader chose the second
whenever the participant had *ever* been recovered. Both outcomes are unknown to the client, and no record was lost, but the message sent its reader to look for a loss.

## Options

| Option | Verdict |
|---|---|
| The simulator accepts the error after any earlier recovery | It would also accept it for the rest of the cluster's life. |
| Compare with the recovery number of the coordinator's `PREPARE` | Chosen. A vote from before that recovery marks the outcome as mixed, and a mixed outcome counts every recovery. |

A stored result used to carry the number under which its offsets arrived. A result without offsets now keeps the number of its `PREPARE`.

With only this change, the seed passes on its commit, with the same commit ending as `EXPIRED`, and the history check finds both records.
`MixedOutcomeTest` has the schedule, and fails without the change.
