#!/usr/bin/env python3
"""O7: SIGHUP stops a node with exit code 0, after which the unit's `Restart=on-failure` does not
restart it.
"""

import signal
from pathlib import Path

from rig import IS_CONTROL, Cluster, run_test, wait_until


def test_sighup():
    cluster = Cluster(1)
    cluster.start_nodes(
        0, prefix=["env", "--default-signal=HUP"]
    )  # As under systemd, even if this script ignores it.
    cluster.form_cluster()
    if not IS_CONTROL:
        cluster.signal_nodes(0, signal_number=signal.SIGHUP)
    wait_until(lambda: not cluster.is_running(0), 10)
    exit_code = cluster.processes[0].poll()
    restarts_always = "\nRestart=always" in Path("packaging/tandem.service").read_text()
    return (
        exit_code == 0 and not restarts_always,
        f"the node's exit code is {exit_code}; the unit has Restart=always: {restarts_always}",
    )


run_test(test_sighup)
