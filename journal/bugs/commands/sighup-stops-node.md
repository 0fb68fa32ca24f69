# A node stayed down after SIGHUP

An independent tester (a model) sent the signal, which many servers take as a reload.

**Cause.** It stops the node gracefully with exit code 0, and the sample unit restarted only after a failure.

**Fix.** The unit has `Restart=always`, which `systemctl stop` overrides. Ignoring the signal would leave a node running when its terminal closes.

**Test.** `packaging/test-archive` checks the unit. systemd itself was not run. The script is `testing/faults/reports/o7_sighup_stops_node.py`.
