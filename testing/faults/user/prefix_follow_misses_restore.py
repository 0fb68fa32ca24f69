"""A running prefix follow hides a restore of the data directories, if its streams were closed.

Both jobs finish and close their streams after the copy. After the restore they run again, with
other records. The follow must report HISTORY_CHANGED for each, because it has had lost records.

--client command|python selects `tandem follow --prefix` or the Python client.
--control leaves the streams open.
"""

import json
import subprocess
import sys
import time

from host_rig import IS_CONTROL, TANDEM, Servers, get_option, log_step, run_scenario, wait_until

NODES = [0, 1, 2]
OBSERVATION_SECONDS = 20
PYTHON_FOLLOWER = """
import asyncio, json, sys
sys.path.insert(0, "clients/python/src")
import tandemlog

async def print_events():
    async with tandemlog.connect(sys.argv[1]) as client:
        async for event in client.follow_prefix("job/").iterate_events():
            if isinstance(event, tandemlog.Record):
                line = {"stream": event.stream, "offset": event.offset, "data": event.text}
                print(json.dumps(line), flush=True)
            elif isinstance(event, tandemlog.Ended):
                print(event, file=sys.stderr, flush=True)

asyncio.run(print_events())
"""


class Follower:
    def __init__(self, servers):
        self.output_path, self.log_path = servers.root / "follow.out", servers.root / "follow.log"
        addresses = servers.get_addresses(NODES)
        command = [TANDEM, "follow", "--prefix", "job/", "--json", "--servers", addresses]
        if get_option("--client", "command") == "python":
            command = [sys.executable, "-B", "-c", PYTHON_FOLLOWER, addresses]
        with self.output_path.open("w") as output, self.log_path.open("w") as log:
            self.process = subprocess.Popen(command, stdout=output, stderr=log)
        Servers.instances.insert(0, self)

    def list_records(self, stream):
        records = map(json.loads, self.output_path.read_text().splitlines())
        return [record["data"] for record in records if record["stream"] == stream]

    def has_reported_change(self):
        return "HISTORY_CHANGED" in self.log_path.read_text()

    def close(self):
        self.process.kill()
        self.process.wait()


def start_cluster(servers):
    servers.start_nodes(NODES)
    assert servers.wait_healthy(0, 90), "the cluster is not healthy"


def append_records(servers, stream, tag, offsets, is_closing=False):
    appends = [{"stream": stream, "data": f"{tag}-{offset}"} for offset in offsets]
    transaction = {"appends": appends, "close": [stream] if is_closing else []}
    (result,) = servers.commit_transactions(0, [transaction])
    assert result.get("offsets") == list(offsets), result


def run_case():
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "6")
    follower = Follower(servers)
    append_records(servers, "job/1", "copied", range(2))
    assert wait_until(lambda: follower.list_records("job/1"), 30), "the follow has not started"
    servers.stop_nodes(NODES)
    for node in NODES:
        assert servers.copy_data(node, 10 + node) == 0
    start_cluster(servers)
    append_records(servers, "job/1", "lost", range(2, 5), not IS_CONTROL)
    append_records(servers, "job/2", "lost", range(3), not IS_CONTROL)
    assert wait_until(
        lambda: len(follower.list_records("job/1") + follower.list_records("job/2")) == 8, 30
    )
    time.sleep(2)

    log_step("restoring the data directories")
    servers.stop_nodes(NODES)
    for node in NODES:
        assert servers.copy_data(10 + node, node) == 0
    servers.set_cluster(NODES, servers.cluster_id)
    start_cluster(servers)
    time.sleep(5)
    append_records(servers, "job/1", "new", range(2, 7))
    append_records(servers, "job/2", "new", range(3))
    has_reported = wait_until(follower.has_reported_change, OBSERVATION_SECONDS)
    log_step("the follower's log:", repr(follower.log_path.read_text()[-600:]))
    records = {stream: follower.list_records(stream) for stream in ("job/1", "job/2")}
    report = "reported HISTORY_CHANGED" if has_reported else "reported no error"
    return not has_reported, f"the follow {report}, and delivered {records}"


run_scenario(run_case)
