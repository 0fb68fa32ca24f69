"""A copy with its own join list must stay separate, also on an address that the original has left.

After a cold backup, one node of the original moves to a new address, and all join lists change.
The backup is then tested on the free machine and on two others, while the moved node restarts.
--no-restart leaves that node running. --control tests the backup on three unused addresses.
"""

import sys
import time

from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES = [0, 1, 2]
COPY_NODES = [10, 11, 12]
RESTARTED_NODES = [] if "--no-restart" in sys.argv else [0]


def check_separation():
    servers = Servers()
    servers.form_cluster(NODES)
    assert servers.commit_exchanges(0, "original", 100, ["inbox", "outbox"])
    servers.stop_nodes(NODES)
    for source, target in zip(NODES, COPY_NODES, strict=True):
        servers.copy_data(source, target)
    servers.set_cluster(COPY_NODES)
    servers.ports[0] = BASE_PORT + 20
    servers.start_nodes(NODES)
    assert servers.wait_healthy(0), "the original is not healthy after the move"
    time.sleep(2)

    if not IS_CONTROL:
        servers.ports[COPY_NODES[0]] = BASE_PORT
    servers.stop_nodes(RESTARTED_NODES)
    servers.start_nodes(COPY_NODES, join=COPY_NODES)
    wait_until(lambda: servers.read_records(COPY_NODES[0], ["inbox"], 2), 20)
    servers.start_nodes(RESTARTED_NODES)
    time.sleep(6)
    for node in NODES + COPY_NODES:
        status = servers.get_status(node)
        log_step(f"{servers.get_address(node)}: {status.get('state')}: {status.get('summary')}")

    result = servers.show_command(COPY_NODES, "delete", "inbox", "--timeout", "15")
    records = wait_until(lambda: servers.read_records(1, ["inbox", "outbox"]), 20)
    record_count = sum(stream == "inbox" for stream, _ in records)
    return (
        record_count != 100 or result.returncode != 0,
        f"a delete at the copy exited with {result.returncode}, "
        f"and the original has {record_count} of that stream's 100 records",
    )


run_scenario(check_separation)
