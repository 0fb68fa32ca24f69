"""`/metrics` must answer with a documented status while the node repairs its store.

--control restarts the node without damage.
"""

import collections
import time

from operator_rig import IS_CONTROL, Servers, run_scenario


def check_metrics():
    servers, statuses = Servers(), collections.Counter()
    servers.form_cluster([0], "--partitions", "6")
    for _ in range(3):
        servers.stop_nodes([0])
        for path in (
            [] if IS_CONTROL else (servers.get_data_directory(0) / "tandem/store").iterdir()
        ):
            path.write_bytes(bytes(path.stat().st_size))
        servers.start_nodes([0])
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            statuses[servers.call_http(0, "GET", "/metrics")[0]] += 1
            time.sleep(0.01)
    return 500 in statuses, f"HTTP statuses, with 0 for no response: {dict(statuses)}"


run_scenario(check_metrics)
