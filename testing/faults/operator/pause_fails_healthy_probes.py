"""Another node's fault must not fail `/rejoined` of a healthy node.

Two of five nodes are down, so some partitions have no majority. One of the three others is then
paused for 4 s. All three must pass `/rejoined` again. --control leaves out the pause.
"""

import signal
import time

from signals_rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES, SURVIVORS = range(5), [0, 1, 2]


def check_probes():
    servers = Servers()
    servers.form_cluster(NODES)
    assert wait_until(lambda: servers.have_rejoined(NODES), 60)
    servers.kill_nodes([3, 4])
    time.sleep(6)
    log_step("before the pause:", servers.get_probe_codes(SURVIVORS))
    assert servers.have_rejoined(SURVIVORS)
    if not IS_CONTROL:
        servers.signal_nodes([0], signal.SIGSTOP)
        time.sleep(4)
        servers.signal_nodes([0], signal.SIGCONT)
    time.sleep(3)
    wait_until(lambda: servers.have_rejoined(SURVIVORS), 40, 1)
    codes, count = servers.get_probe_codes(SURVIVORS), servers.count_writable_streams(0)
    assert count > 0
    return set(codes) != {200}, (
        f"/rejoined {codes}, /ready {servers.get_probe_codes(SURVIVORS, '/ready')};"
        f" {count} of 100 streams accept writes"
    )


run_scenario(check_probes)
