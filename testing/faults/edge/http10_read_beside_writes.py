"""Counts the reads that fail without a fault, over HTTP/1.0 and HTTP/1.1, while a stream changes."""

import json
import subprocess
import threading
import time

from rig import Cluster, run_scenario


def run():
    cluster = Cluster().form_cluster()
    url = f"http://127.0.0.1:{cluster.get_http_port(0)}/v1"
    append = {"appends": [{"stream": "log", "data": "x" * 2048}]}
    assert cluster.run_cli("commit", stdin=(json.dumps(append) + "\n") * 20_000).returncode == 0

    def change_stream():
        for index in range(1, 10_000):
            trims = [{"stream": "log", "offset": index}]
            body = json.dumps({**append, "trims": trims, "idempotency_key": str(index)})
            subprocess.run(["curl", "-sf", f"{url}/commit", "-d", body], capture_output=True, check=True)
            time.sleep(0.1)

    def measure_reads(query):
        for version in "--http1.1", "--http1.0":
            command = ["curl", "-sf", version, "-o", "/dev/null", f"{url}/read?stream=log{query}"]
            codes = [subprocess.run(command, timeout=60).returncode for _ in range(10)]
            print(query or "earliest", version, codes, flush=True)
        return any(codes)

    measure_reads("")
    threading.Thread(target=change_stream, daemon=True).start()
    time.sleep(1)
    results = [measure_reads(query) for query in ("", "&from=last:5000")]
    return any(results), f"reads over HTTP/1.0 have failed: {results}"


run_scenario(run)
