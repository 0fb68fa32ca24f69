# An address named a dead node instead of the one that ran there

## Finding

An independent tester (a model) found it. Node 2 was down, and node 3 restarted at its address. `safe-to-stop ADDRESS` answered
for node 2, and the approved stop ended all commits. `drain`, `remove`, `trust-disk` and `recover` shared the lookup.

## Cause

A member that is down keeps its last address in the metadata, and the lookup returned the lowest id.

## Fix

`NodeResolver` uses the addresses that nodes advertise in their sessions, so it also works while the controller is down. It takes the
member that runs at the address. If several have it and none runs, the command asks for an id. A new disk at that address displaces all of them.

## Test

`StatusAccuracyTest.addressNamesTheNodeThatRunsThere` fails without the fix.
On real processes: `testing/faults/operator/reused_address.py`.
The script first had three nodes. It now has five, because a node at a new address needs a majority of the others to regain its proof.
It still shows the bug at 8fe76806.

## Cost

None.

## Options that were rejected

Marking the absent member as `replaced` would make addresses unique in the metadata. But when all nodes restart with permuted
addresses, the first to register would take the votes of intact members that are a second behind it.
