"""A long read over HTTP/1.0 must start at once, and succeed while the stream's start is trimmed."""

import json
import subprocess
import threading
import time

from rig import Cluster, run_scenario

RECORD_COUNT = 800


def run():
    cluster = Cluster(1).form_cluster()
    url = f"http://127.0.0.1:{cluster.get_http_port(0)}/v1"
    line = json.dumps({"appends": [{"stream": "log", "data": "x" * 4_000_000}]}) + "\n"
    for _ in range(RECORD_COUNT // 100):
        assert cluster.run_cli("commit", stdin=line * 100).returncode == 0

    def trim_stream():
        for index in range(1, RECORD_COUNT // 2):
            trims = [{"stream": "log", "offset": index}]
            body = json.dumps({"trims": trims, "idempotency_key": str(index)})
            subprocess.run(["curl", "-sf", f"{url}/commit", "-d", body], capture_output=True)
            time.sleep(1)

    threading.Thread(target=trim_stream, daemon=True).start()
    codes = []
    for version in ("--http1.1", "--http1.0") * 2:
        figures = "%{size_download} bytes, the first after %{time_starttransfer} s of %{time_total}"
        command = ["curl", "-sSf", version, "-o", "/dev/null", "-w", figures]
        result = subprocess.run([*command, f"{url}/read?stream=log"], capture_output=True, text=True)
        print(version, result.returncode, result.stdout, result.stderr, flush=True)
        codes.append(result.returncode)
    return any(codes), f"curl's exit codes: {codes}"


run_scenario(run)
