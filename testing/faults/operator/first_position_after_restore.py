"""A position whose records a restore has lost must stay invalid after a later `trust-disk`.

Each stream gets one record after the backup. The backup is restored, and each stream gets two other
records. Two machines then reboot while the third is down, and the operator trusts their disks.
The many partitions repeat the trial. --control starts the third node instead of `trust-disk`.
"""

import http.client
import json

from rig import BASE_PORT, HTTP_PORT_OFFSET, IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES = [0, 1, 2]
BACKUP_OFFSET = 10
STREAMS = [f"agent-{index}" for index in range(3000)]


def read_first_event(stream, position):
    connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT + HTTP_PORT_OFFSET, timeout=30)
    try:
        connection.request("GET", f"/v1/follow?stream={stream}&from={position}")
        line = next(line for line in connection.getresponse() if b"{" in line)
        event = json.loads(line.removeprefix(b"data:"))
    finally:
        connection.close()
    if event.get("retryable"):
        log_step("repeating after", event)
        return read_first_event(stream, position)
    assert event.get("error") in (None, "HISTORY_CHANGED"), event
    return event


def append_records(servers, data):
    transactions = [{"appends": [{"stream": stream, "data": data}]} for stream in STREAMS]
    results = servers.commit_transactions(0, transactions, 60)
    assert all(result["status"] == "committed" for result in results), "a commit failed"


def check_positions():
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "1000")
    servers.stop_nodes(NODES)
    for node in NODES:
        servers.copy_data(node, BACKUP_OFFSET + node)
    servers.start_nodes(NODES)
    assert servers.wait_healthy(0), "the cluster is not healthy after the backup"
    append_records(servers, "lost")
    histories = {stream: read_first_event(stream, 1)["history"] for stream in STREAMS}

    servers.stop_nodes(NODES)
    for node in NODES:
        servers.copy_data(BACKUP_OFFSET + node, node)
    servers.clear_continuity(NODES)
    servers.start_nodes(NODES)
    assert servers.wait_healthy(0, 120), "the cluster is not healthy after the restore"
    append_records(servers, "first")
    append_records(servers, "second")

    servers.stop_nodes(NODES)
    servers.clear_continuity(NODES)
    servers.start_nodes(NODES if IS_CONTROL else NODES[:2])
    if not IS_CONTROL:
        assert wait_until(lambda: "can vote" in servers.get_status(0).get("summary", ""), 60)
        command = ["node", "trust-disk", "--all", "--accept-data-loss"]
        assert servers.show_command([0], *command).returncode == 0, "trust-disk failed"
    assert wait_until(lambda: servers.read_records(0, STREAMS), 120), "the streams are unreadable"
    errors = [
        read_first_event(stream, f"1@{history}").get("error")
        for stream, history in histories.items()
    ]
    return errors.count(None), (
        f"{errors.count(None)} of {len(STREAMS)} follows resume after a lost record"
    )


run_scenario(check_positions)
