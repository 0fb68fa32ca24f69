"""A restore from disks of different times must be refused, also if two nodes then pause.

Five nodes are copied while exchanges between two partitions commit, and all five are restored. One
node starts late. Two others are paused for about 15 s while it starts, and clients keep committing.
--control leaves out the pause.

--after-refusal starts all five together, and waits for the refusal. All then stop, and only the
nodes of a refusing partition start again. --control then restarts all five.
"""

import asyncio
import itertools
import signal
import sys
import threading
import time
from collections import Counter

from rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

from tandemlog import Client, Transaction

from rigs.common import restore_directory  # isort: skip

NODES = [0, 1, 2, 3, 4]
BACKUP_OFFSET = 10


def find_streams(servers):
    """Returns two (stream, replica nodes) whose partitions share one node."""
    status = servers.get_status(0)
    addresses = {servers.get_address(node): node for node in NODES}
    nodes = {each["id"]: addresses[each["address"]] for each in status["nodes"]}
    placements = {}
    for stream in (f"agent-{index}" for index in range(60)):
        partition = servers.call_http(0, "GET", f"/v1/explain?stream={stream}")[1][0]["partition"]
        placements[stream] = {nodes[each] for each in status["partitions"][partition]["replicas"]}
    return next(
        (first, second)
        for first, second in itertools.combinations(placements.items(), 2)
        if len(first[1] & second[1]) == 1
    )


def copy_running_nodes(servers, nodes):
    for node in nodes:
        servers.signal_nodes([node], signal.SIGSTOP)
        time.sleep(0.1)
        assert servers.copy_data(node, BACKUP_OFFSET + node) == 0
        servers.signal_nodes([node], signal.SIGCONT)
        assert servers.wait_healthy(node)


async def commit_exchanges(address, streams, is_stopped):
    """Submits 200 exchanges a second, in both directions, and does not wait for their results."""
    client = Client(address)
    for index in itertools.count():
        if is_stopped.is_set():
            return
        transaction = Transaction(ordered=False)
        for side in (0, 1):
            transaction.append(streams[(index + side) % 2], f"new-{index}/{side}")
        client.commit(transaction, timeout=2).add_done_callback(asyncio.Future.exception)
        await asyncio.sleep(0.005)


def check_refusal_lasts(servers, placements):
    servers.start_nodes(NODES)
    assert wait_until(lambda: "different times" in servers.get_status(0).get("summary", ""), 60)
    # The partition that elects its leader first may pass the comparison.
    stream, nodes = next(
        (stream, nodes)
        for stream, nodes in placements.items()
        if servers.read_records(0, [stream], 15) is None
    )
    servers.stop_nodes(NODES)
    servers.start_nodes(NODES if IS_CONTROL else nodes)
    records = wait_until(lambda: servers.read_records(min(nodes), [stream], 3), 45) or {}
    return records, f"a partition that had refused serves {len(records)} records"


def check_restore():
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "10")
    (newer_stream, newer_nodes), (older_stream, older_nodes) = find_streams(servers)
    streams, (shared_node,) = [newer_stream, older_stream], newer_nodes & older_nodes
    late_node, paused_nodes = max(older_nodes - newer_nodes), newer_nodes - older_nodes
    assert len(servers.commit_exchanges(0, "whole", 50, streams)) == 100
    copy_running_nodes(servers, older_nodes)
    assert len(servers.commit_exchanges(0, "half", 50, streams)) == 100
    time.sleep(1)
    copy_running_nodes(servers, paused_nodes)
    servers.kill_nodes(NODES)
    for node in NODES:
        # Nodes that detect their restore would wait for the late one, which hides the trigger.
        directories = map(servers.get_data_directory, (BACKUP_OFFSET + node, node))
        restore_directory(*directories, is_snapshot=True)
    servers.clear_continuity(NODES)
    if "--after-refusal" in sys.argv:
        return check_refusal_lasts(servers, {older_stream: older_nodes, newer_stream: newer_nodes})
    servers.start_nodes(set(NODES) - {late_node})
    assert wait_until(lambda: servers.read_records(shared_node, [newer_stream], 3), 60)
    is_stopped = threading.Event()
    if not IS_CONTROL:
        servers.signal_nodes(paused_nodes, signal.SIGSTOP)
    servers.start_nodes([late_node])
    load = commit_exchanges(servers.get_address(shared_node), streams, is_stopped)
    threading.Thread(target=asyncio.run, args=(load,), daemon=True).start()
    is_serving = wait_until(lambda: servers.read_records(shared_node, [older_stream], 2), 25)
    log_step("the older partition serves:", bool(is_serving))
    time.sleep(1)
    servers.signal_nodes(paused_nodes, signal.SIGCONT)
    time.sleep(10)
    is_stopped.set()
    servers.wait_healthy(shared_node, 10)
    status = servers.get_status(shared_node)
    log_step("state:", status["state"], status["summary"])
    if "--accept-data-loss" in status["summary"]:
        return False, "the restored cluster refuses to serve: " + status["summary"]
    records = wait_until(lambda: servers.read_records(shared_node, streams), 20)
    assert records, "the restored cluster serves no read"
    record_counts = Counter(data.split("/")[0] for data in records.values())
    half_count = sum(count != 2 for count in record_counts.values())
    return (
        half_count > 0,
        f"the state is {status['state']}, and {half_count} of {len(record_counts)} exchanges "
        "in one snapshot have only one of their two records",
    )


run_scenario(check_restore)
