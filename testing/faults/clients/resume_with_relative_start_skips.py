"""`follow --prefix --resume` with a relative start skips records silently after a downtime.

The same command runs twice. Between the runs, a new stream gets three records, and 8 s pass. One
export has `--from time:-5s`. Another has `--from tail`, and its first run printed nothing. Each
should export those records, or refuse the start. --control uses an absolute time for both.
"""

import json
import os
import subprocess
import sys
import time
from datetime import UTC, datetime

sys.path.insert(0, "testing/faults/rigs")
from servers import IS_CONTROL, TANDEM, Servers, run_scenario

DOWNTIME_SECONDS = 8
MISSED_RECORD_COUNT = 3


def append_records(servers, streams):
    lines = [{"appends": [{"stream": stream, "data": "x"}]} for stream in streams]
    assert all(result["status"] == "committed" for result in servers.commit_transactions(0, lines))


def run_export(servers, prefix, start, path, streams):
    """Appends to `streams` while the export runs. Returns false if the start is refused."""
    command = [TANDEM, "follow", "--prefix", prefix, "--json", "--resume", path, "--from", start]
    with path.open("a") as output:
        exporter = subprocess.Popen(
            command,
            stdout=output,
            stderr=subprocess.PIPE,
            text=True,
            env=os.environ | {"TANDEM_SERVERS": servers.get_address(0)},
        )
    try:
        if not any("following" in line for line in exporter.stderr):
            assert exporter.wait() == 2, "the export has failed"
            return False
        append_records(servers, streams)
        time.sleep(2)
        return True
    finally:
        exporter.terminate()
        exporter.wait()


def run_case():
    servers = Servers()
    servers.form_cluster(range(3))
    has_bug, verdicts = False, []
    for name, start, first_streams in [("time", "time:-5s", ["time/old"]), ("tail", "tail", [])]:
        if IS_CONTROL:
            start = f"time:{datetime.now(UTC):%Y-%m-%dT%H:%M:%SZ}"
        path, stream = servers.root / f"{name}.jsonl", f"{name}/new"
        is_accepted = run_export(servers, f"{name}/", start, path, first_streams)
        append_records(servers, [stream] * MISSED_RECORD_COUNT)
        time.sleep(DOWNTIME_SECONDS)
        if is_accepted and run_export(servers, f"{name}/", start, path, [stream]):
            records = map(json.loads, path.read_text().splitlines())
            offsets = [record["offset"] for record in records if record["stream"] == stream]
            assert MISSED_RECORD_COUNT in offsets, "the second run exported nothing"
            has_bug |= offsets != list(range(MISSED_RECORD_COUNT + 1))
            verdicts.append(f"--from {start} exported the offsets {offsets} of {stream}")
        else:
            verdicts.append(f"--from {start} was refused")
    return has_bug, "; ".join(verdicts)


run_scenario(run_case)
