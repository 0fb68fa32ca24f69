"""While every member passes `/rejoined`, the volume of any one of them may be replaced.

A cluster with `--replicas 3` grows from one node to three. With --recovery, two of three nodes are
lost instead, `partition recover` runs, and two nodes join at new addresses. Once all three members
pass `/rejoined`, the first node gets an empty volume. --control also waits for `healthy`.
The cluster holds 400 MB, so that the rebuild takes a few seconds.
"""

import os
import sys
import time

from signals_rig import IS_CONTROL, STREAMS, Servers, log_step, run_scenario, wait_until

IS_RECOVERY = "--recovery" in sys.argv
MEMBERS = [0, 3, 4] if IS_RECOVERY else [0, 1, 2]


def check_probe():
    servers = Servers()
    if IS_RECOVERY:
        servers.form_cluster([0, 1, 2])
    else:
        servers.start_nodes([0], join=[0])
        servers.initialize([0], "--replicas", "3")
    acknowledged = {}
    for index in range(5):
        acknowledged |= servers.commit_exchanges(0, f"r{index}", 1000, STREAMS, padding=2000)
    assert len(acknowledged) == 10000, len(acknowledged)
    for _ in range(20):
        appends = [
            {"stream": "bulk-" + each, "data": os.urandom(100_000).hex()} for each in STREAMS
        ]
        results = servers.commit_transactions(0, [{"appends": [each]} for each in appends])
        assert all(result.get("status") == "committed" for result in results), results[0]
    if IS_RECOVERY:
        time.sleep(1)
        servers.kill_nodes([1, 2])
        time.sleep(3)
        lost_option = f"--lost={servers.get_addresses([1, 2])}"
        result = servers.show_command(
            [0], "partition", "recover", lost_option, "--accept-data-loss"
        )
        assert result.returncode == 0
        assert servers.read_records(0, STREAMS) == acknowledged, "the survivor lacks records"
    else:
        servers.stop_nodes([0])
        servers.start_nodes([0], join=MEMBERS)
    servers.start_nodes(MEMBERS[1:])
    assert wait_until(lambda: servers.have_rejoined(MEMBERS), 120, 0.05)
    if IS_CONTROL:
        assert servers.wait_healthy(0, 120)
    summary = servers.get_status(0).get("summary")
    assert wait_until(lambda: servers.have_rejoined(MEMBERS), 60, 0.05)
    log_step("all members pass /rejoined; status:", summary)
    servers.stop_nodes([0])
    servers.delete_data([0])
    servers.clear_continuity([0])
    servers.start_nodes([0], join=MEMBERS)
    if not servers.wait_healthy(MEMBERS[1], 30):
        log_step("status:", servers.get_status(MEMBERS[1]).get("summary"))
    records = servers.read_records(MEMBERS[1], STREAMS) or {}
    missing_count = len(acknowledged.items() - records.items())
    return missing_count, (
        f"{missing_count} of {len(acknowledged)} acknowledged records cannot be read;"
        f" {servers.count_writable_streams(MEMBERS[1])} of 100 streams accept writes"
    )


run_scenario(check_probe)
