# `safe-to-stop` counts a node with `no-relay` as a relay

An independent tester (a model) found this gap in the [fix for the only relay](safe-to-stop-only-relay.md).

**How it showed.** Of four nodes, node 4 had `no-relay`, and the link between nodes 2 and 3 was down. `safe-to-stop` approved node 1. After its
stop, 24 partitions had no leader, and 26 and 27 of 100 exchanges committed in two runs. With the link intact, all did.

**Cause.** The check took any node with both direct links for a relay.

**Fix.** Each node's status report says whether it relays, and only such a node counts.

**Test.** `StatusAccuracyTest.nodeWithoutRelayDoesNotCountAsARelay` fails without the fix. The script is `operator/safe_to_stop_relay.py --no-relay`.

**Cost.** A status report grows by one byte.
