"""Only a caller that "takes nothing for 1 s" may be closed for the memory of large records
(docs/guide/http.md, Settings and limits).

Ten callers read a stream of 4,000,000-byte records from a node of 200 MB. Each takes 25,000 bytes
every 50 ms. The kernel wakes the node only after about a megabyte has left the socket's buffer, so
the node sees no progress. --control has two callers, whose records fit the budget.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import IS_CONTROL, Cluster, run_scenario

RECORD_BYTES = 4_000_000
CALLER_COUNT = 2 if IS_CONTROL else int(os.environ.get("TEST_CALLER_COUNT", 10))
BYTES_PER_SECOND = int(os.environ.get("TEST_BYTES_PER_SECOND", 500_000))
READ_SECONDS = 25


def read_steadily(cluster):
    """Returns whether the connection was still open after READ_SECONDS."""
    with cluster.open_socket(0, timeout_seconds=READ_SECONDS) as connection:
        connection.sendall(b"GET /v1/read?stream=backlog HTTP/1.1\r\nHost: localhost\r\n\r\n")
        deadline = time.monotonic() + READ_SECONDS
        try:
            while time.monotonic() < deadline:
                data = connection.recv(BYTES_PER_SECOND // 20)
                if not data:
                    return False
                time.sleep(len(data) / BYTES_PER_SECOND)
        except ConnectionError:
            return False
        except TimeoutError:
            pass  # The caller still waits for its share of the budget.
        return True


def run():
    max_ram = os.environ.get("TEST_MAX_RAM", "200m")
    cluster = Cluster(1, java_options=f"-XX:MaxRAM={max_ram}").form_cluster()
    line = json.dumps({"appends": [{"stream": "backlog", "data": "x" * RECORD_BYTES}]}) + "\n"
    assert cluster.run_cli("commit", stdin=line * 20).returncode == 0
    with ThreadPoolExecutor(CALLER_COUNT) as executor:
        closed_count = list(executor.map(read_steadily, [cluster] * CALLER_COUNT)).count(False)
    return closed_count > 0, (
        f"{closed_count} of {CALLER_COUNT} callers that read {BYTES_PER_SECOND} bytes a second "
        "lost their connection"
    )


run_scenario(run)
