"""`follow --prefix --resume` fails for good once its export names more streams than its token may
follow, although nearly all of them are deleted.

An exporter has a token for 100 follows. Jobs create 300 streams, 20 at a time, and delete each
after its export. The exporter then restarts with the documented command, while one stream exists.
--control creates only 60 streams.
"""

import json
import subprocess

from secured_servers import IS_CONTROL, TANDEM, SecuredServers, run_scenario, wait_until

MAX_FOLLOW_COUNT = 100
ROUND_STREAM_COUNT = 20
ROUND_COUNT = 3 if IS_CONTROL else 15
exporters = []


def start_exporter(servers, token, path):
    with path.open("a") as output:
        exporter = subprocess.Popen(
            [TANDEM, "follow", "--prefix", "job/", "--json", "--resume", str(path)],
            stdout=output,
            stderr=subprocess.PIPE,
            text=True,
            env=servers.get_token_environment(token),
        )
    exporters.append(exporter)
    return exporter


def append_records(servers, streams):
    lines = [{"appends": [{"stream": stream, "data": "x"}]} for stream in streams]
    assert all(result["status"] == "committed" for result in servers.commit_transactions(0, lines))


def check_resumes():
    servers = SecuredServers()
    servers.form_cluster(range(3))
    options = ["--allow", "read:job/", "--max-follows", str(MAX_FOLLOW_COUNT)]
    token, path = servers.create_token("exporter", *options), servers.root / "export.jsonl"
    exporter = start_exporter(servers, token, path)

    def count_lines():
        return path.read_text().count("\n")

    for index in range(ROUND_COUNT):
        append_records(servers, [f"job/{index}/{task}" for task in range(ROUND_STREAM_COUNT)])
        line_count = (index + 1) * ROUND_STREAM_COUNT
        assert wait_until(lambda count=line_count: count_lines() == count, 20), "no export"
        deleted = servers.run_command([0], "delete", "--prefix", f"job/{index}/", "--yes")
        assert deleted.returncode == 0, deleted.stderr
    assert exporter.poll() is None, "the first exporter has ended"
    exporter.terminate()
    exporter.wait()

    errors = []
    for attempt in range(3):
        stream = f"job/new/{attempt}"
        append_records(servers, [stream])
        exporter = start_exporter(servers, token, path)
        try:
            exit_code = exporter.wait(8)
            errors.append(f"exit code {exit_code}: {exporter.stderr.read().splitlines()[-1]}")
        except subprocess.TimeoutExpired:
            exporter.terminate()
            exporter.wait()
            assert json.loads(path.read_text().splitlines()[-1])["stream"] == stream
    return bool(errors), (
        f"{len(errors)} of 3 resumes failed after {ROUND_COUNT * ROUND_STREAM_COUNT} deleted "
        f"streams; {errors[:1]}"
    )


def run_case():
    try:
        return check_resumes()
    finally:
        for exporter in exporters:
            exporter.kill()


run_scenario(run_case)
