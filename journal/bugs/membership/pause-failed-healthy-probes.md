# A pause made healthy nodes fail `/rejoined` until a dead node returned

## Finding

The tester of the stop signals (FS1) killed two of five nodes and paused a third for 4 s. Two of the three survivors then failed the probe for the 43 s of the observation, although 65 of 100 streams accepted writes.

## Cause

After an absence, `RejoinCheck` required the reports of a majority of each of the node's groups.

## Fix

It does without the voters that both this node and a peer find down, and asks again once one of them is up. See [the decision](../../decisions/stop-signals.md).

## Test

`RejoinedProbeTest.pausedNodePassesAgainBesidePartitionsWithoutAMajority`. On real processes: `operator/pause_fails_healthy_probes.py`.

## Cost

When such a voter returns, the node fails the probe until its next poll has confirmed its votes.
