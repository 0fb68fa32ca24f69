"""A node of 200 MB must stay below that with 200 stalled readers of 4 MiB records
(docs/operations/setup.md, Memory).

The readers are event streams that connect one after another. --control connects one caller, which
reads every record. With --compressed the node stores each record in 150 bytes.
"""

import json
import re
import sys
import time
from pathlib import Path

from rig import IS_CONTROL, Cluster, run_scenario

COMMIT_OPTIONS = ["--compression", "zstd"] if "--compressed" in sys.argv else []


def get_peak_mebibytes(process):
    return (
        int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])
        // 1024
    )


def run():
    cluster = Cluster(1, "-XX:MaxRAM=200m").form_cluster()
    for _ in range(6):
        assert (
            cluster.run_cli(
                "commit",
                *COMMIT_OPTIONS,
                stdin=json.dumps({"appends": [{"stream": "results", "data": "x" * (4 << 20)}]}),
            ).returncode
            == 0
        )
    initial_mebibytes, connections = get_peak_mebibytes(cluster.processes[0]), []
    assert cluster.send_request(0, "GET", "/v1/read?stream=results")[0] == 200
    for _ in range(0 if IS_CONTROL else 200):
        connections.append(cluster.open_socket(0))
        connections[-1].sendall(
            b"GET /v1/follow?stream=results HTTP/1.1\r\nHost: localhost\r\n\r\n"
        )
        time.sleep(0.06)
    time.sleep(3)
    peak_mebibytes = get_peak_mebibytes(cluster.processes[0])
    return (
        peak_mebibytes > 200,
        f"peak resident memory is {peak_mebibytes} MiB; it was {initial_mebibytes} MiB "
        f"before the readers",
    )


run_scenario(run)
