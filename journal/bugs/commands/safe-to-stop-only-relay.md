# `safe-to-stop` approved the only relay

## Finding

An independent tester (a model) found it. The link between nodes 2 and 3 was down, and node 1 relayed it. `status` had no
warning, `safe-to-stop` approved node 1, and nothing committed after the stop.

## Cause

Status reports said nothing about sessions.

## Fix

Each node reports the members that it reaches through a relay, or not at all. `LinkGraph` finds the pairs that would have no path
without the node, and any such pair makes the stop unsafe. `status` warns of a relayed link, and is `unavailable` while two
answering nodes cannot reach each other.

## Test

`StatusAccuracyTest.onlyRelayIsNotSafeToStop` fails without the fix.
On real processes: `testing/faults/operator/safe_to_stop_relay.py`.

## Cost

Two bytes in the status report of a healthy node.

## Options that were rejected

A check of each group's majority is too weak: the leaders of two partitions need a path too, and any node can lead. Refusing to stop
the current relay is too strict, because the session moves to another one (`relayIsSafeToStopIfAnotherRemains`).

## The other two signals

The simulated operator then found that `healthy` and `/rejoined` approved the same stop, because only `StopCheck` asked `LinkGraph`. The cluster is now `degraded`, and one end of the link fails its probe. [The decision](../../decisions/stop-signals.md#a-link-with-only-one-relay) has the options.

Four tests of relays in `StatusAccuracyTest` and `safe_to_stop_relay.py --healthy` show it. Three of those tests had waited for `healthy` beside an only relay, and now require the opposite. The simulated operator now cuts links for every signal.

A rollout on three nodes waits for as long as a link is down, and one of the three pods leaves the Service.

## The loss of the only relay

Rollout seed 8,200,087 showed it on ab751893. A node reached the others only through one relay, which `node remove` then retired. 16 ms later every probe passed, the operator killed another node, and several partitions had no majority.

The relayed sessions had ended with the relay, and a node without such sessions passed at once. It counts its peers as up until their timeout, here for 0.7 s. A node that has depended on one relay now fails its probe until a poll has shown otherwise. `StatusAccuracyTest.lossOfTheOnlyRelayDoesNotPassTheProbe` fails without that. It costs one more poll.
