# A cut between two zones stalled commits for longer than the loss of a zone

## Finding

An independent tester (a model) cut the link between two of three zones, on 48 nodes. Commits waited 10 to 13 s. Another tester saw waits of 6 to 11 s when
the random relay had `no-relay`.

## Cause

Each relayed dial tried one random neighbor, and only those in the third zone could relay. Each miss cost a direct dial of 2 s.

## Fix

After a timeout, `RelaySearch` probes through up to 8 neighbors at once, and the dial takes the first that answers. Trying them in turn was rejected: a neighbor
that has not noticed its own cut yet does not refuse, and costs the whole timeout. A refused direct dial still tries one, because its node is probably dead.

## Test

`FaultyLinkTest.everyPairOfTwoCutZonesSoonFindsARelayInTheThird`. On real processes: `testing/faults/fleet/zone_link_stalls_commits.py` and `testing/faults/answers/relay_choice_stalls_commits.py`.
With the 48 nodes on 32 shared cores, the longest commit took 3.3 s in one run. On 4 cores it took 8.8 s in one run, which is above that script's limit.

## Cost

One more round trip per relayed dial, and 8 small messages instead of one for each attempt to reach a silent node.
