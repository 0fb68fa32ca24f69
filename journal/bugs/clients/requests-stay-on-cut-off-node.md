# Listings stayed on a node that was cut off

Two independent testers (models) found that `tandem streams` timed out on one cut-off node of three, although it had been given all three.

A cut-off node sent `GOAWAY` only to clients that had used certain frame types. Every request but `ADMIN` counts now. `status` and the recovery commands
must keep working on a minority side, so a command counts only when it has failed with `UNAVAILABLE`.

`GatewayDiscoveryTest.requestLeavesANodeThatIsCutOff` shows it, and on real processes `history/requests_stay_on_cut_off_node.py` and
`clients/cut_off_gateway_keeps_requests.py`. The fix has no cost on a healthy node.
