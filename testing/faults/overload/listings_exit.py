"""Callers of all three 200 MB nodes list pages of 10,000 long names at once. No node may exit.

--control lists pages of 100 names.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from rig import IS_CONTROL, Cluster, run_scenario

STREAM_COUNT = 160_000
CALLER_COUNT = 12


def check_listings():
    cluster = Cluster(java_options="-XX:MaxRAM=200m -XX:ActiveProcessorCount=2")
    cluster.form_cluster("--partitions", "16")
    for start in range(0, STREAM_COUNT, 500):
        appends = [{"stream": f"{index:0255}", "data": "x"} for index in range(start, start + 500)]
        code, text = cluster.send_http(0, "POST", "/v1/commit", json.dumps({"appends": appends}))
        assert code == 200, text[:200]
    limit = 100 if IS_CONTROL else 10_000
    deadline = time.monotonic() + 15

    def count_pages(caller_index):
        page_count = 0
        while time.monotonic() < deadline and not cluster.get_exited_nodes():
            code, text = cluster.send_http(
                caller_index % 3, "GET", f"/v1/streams?limit={limit}", timeout_seconds=60
            )
            page_count += code == 200 and text.count('"stream"') >= limit
            time.sleep(0 if code == 200 else 0.05)
        return page_count

    with ThreadPoolExecutor(CALLER_COUNT) as executor:
        page_count = sum(executor.map(count_pages, range(CALLER_COUNT)))
    exited_nodes = cluster.get_exited_nodes()
    return exited_nodes or page_count == 0, f"exit codes {exited_nodes}, {page_count} full pages"


run_scenario(check_listings)
