"""Positions that release 0.2.0 has issued must resume after an upgrade, and only in their history.

OLD_RELEASE names a built checkout of that release. Its command line, its Python client and its
event stream each supply a position, before and after a reboot of all machines. One stream is
trimmed to its position. The positions are tried after the upgrade, after a restore, after
`trust-disk`, and on a new cluster. With --recovered, the release has run `trust-disk` too.
"""

import http.client
import json
import os
import re
import subprocess
import sys

import rig
from rig import BASE_PORT, HTTP_PORT_OFFSET, TANDEM, Servers, log_step, run_scenario, wait_until

NODES = [0, 1, 2]
BACKUP_OFFSET = 10
STREAMS = ["inbox", "trimmed"]
PYTHON_PROGRAM = """
import asyncio, sys, tandemlog
async def main():
    async with tandemlog.connect(sys.argv[1]) as client:
        with client.follow(sys.argv[2], tandemlog.Position.tail()) as follow:
            await follow.wait_opened()
            print(f"{follow.next_offset}@{follow.history}", end="")
asyncio.run(main())
"""

# A stream, the value of `from`, and that of Last-Event-ID.
Start = tuple[str, str, str]


def read_first_event(start: Start) -> tuple[str, dict]:
    """Returns the event's id and its data, or no id and the error."""
    stream, position, event_id = start
    connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT + HTTP_PORT_OFFSET, timeout=30)
    try:
        path = f"/v1/follow?stream={stream}&from={position}"
        connection.request("GET", path, headers={"Last-Event-ID": event_id})
        received_id = ""
        for line in map(bytes.decode, connection.getresponse()):
            if line.startswith("id:"):
                received_id = line.removeprefix("id:").strip()
            elif "{" in line:
                return received_id, json.loads(line.removeprefix("data:"))
        raise AssertionError(f"no event for {start}")
    finally:
        connection.close()


def collect_starts(servers: Servers, stream: str, tail_offset: int) -> list[Start]:
    result = servers.run_command(NODES, "follow", stream, "--max-records", "1")
    history = re.findall(r"OFFSET@(\w+)", result.stderr)[0]
    python_position = subprocess.check_output(
        [sys.executable, "-B", "-c", PYTHON_PROGRAM, servers.get_addresses(NODES), stream],
        env={"PYTHONPATH": f"{os.environ['OLD_RELEASE']}/clients/python/src"},
        text=True,
    )
    return [
        (stream, f"{tail_offset}@{history}", ""),
        (stream, python_position, ""),
        (stream, "earliest", read_first_event((stream, "tail", ""))[0]),
    ]


def count_wrong_outcomes(step: str, starts: list[Start], expected: int | str) -> int:
    """`expected` is the offset at which each follow opens, or its error."""
    events = [read_first_event(start)[1] for start in starts]
    outcomes = [event.get("error", event.get("offset")) for event in events]
    log_step(step, "expected", expected, "got", outcomes)
    return len(outcomes) - outcomes.count(expected)


def start_after_reboot(servers: Servers) -> None:
    servers.clear_continuity(NODES)
    servers.start_nodes(NODES)
    assert servers.wait_healthy(0), servers.get_status(0).get("summary")


def trust_disks(servers: Servers) -> None:
    servers.stop_nodes(NODES)
    servers.clear_continuity(NODES)
    servers.start_nodes(NODES[:2])
    assert wait_until(lambda: "can vote" in servers.get_status(0).get("summary", ""), 60)
    command = ["node", "trust-disk", "--all", "--accept-data-loss"]
    assert servers.run_command([0], *command).returncode == 0, "trust-disk failed"
    servers.start_nodes(NODES[2:])
    assert servers.wait_healthy(0)


def check_positions() -> tuple[bool, str]:
    rig.TANDEM = f"{os.environ['OLD_RELEASE']}/bin/tandem"
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "3")
    assert servers.commit_exchanges(0, "first", 1, STREAMS)
    starts_before_recovery = []
    if "--recovered" in sys.argv:
        starts_before_recovery = collect_starts(servers, "inbox", 1)
        trust_disks(servers)
    early_starts = [start for stream in STREAMS for start in collect_starts(servers, stream, 1)]
    servers.stop_nodes(NODES)
    for node in NODES:
        servers.copy_data(node, BACKUP_OFFSET + node)
    start_after_reboot(servers)
    assert servers.commit_exchanges(0, "second", 1, STREAMS)
    late_starts = collect_starts(servers, "inbox", 2)
    assert servers.run_command(NODES, "trim", "trimmed", "1").returncode == 0
    log_step("positions:", starts_before_recovery, early_starts, late_starts)
    servers.stop_nodes(NODES)

    rig.TANDEM = TANDEM
    start_after_reboot(servers)
    wrong_count = count_wrong_outcomes("upgraded:", early_starts, 1)
    wrong_count += count_wrong_outcomes("upgraded:", late_starts, 2)
    wrong_count += count_wrong_outcomes("upgraded:", starts_before_recovery, "HISTORY_CHANGED")

    servers.stop_nodes(NODES)
    for node in NODES:
        servers.copy_data(BACKUP_OFFSET + node, node)
    start_after_reboot(servers)
    assert servers.commit_exchanges(0, "other", 2, STREAMS)
    wrong_count += count_wrong_outcomes("restored:", early_starts, 1)
    wrong_count += count_wrong_outcomes("restored:", late_starts, "HISTORY_CHANGED")

    trust_disks(servers)
    wrong_count += count_wrong_outcomes("recovered:", early_starts, "HISTORY_CHANGED")

    servers.stop_nodes(NODES)
    other_servers = Servers()
    other_servers.form_cluster(NODES, "--partitions", "3")
    assert other_servers.commit_exchanges(0, "new", 2, STREAMS)
    wrong_count += count_wrong_outcomes("new cluster:", early_starts, "HISTORY_CHANGED")
    return wrong_count > 0, f"{wrong_count} positions have a wrong outcome"


run_scenario(check_positions)
