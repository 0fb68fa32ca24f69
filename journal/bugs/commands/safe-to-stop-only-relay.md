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
