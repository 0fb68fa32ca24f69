"""300 streams of one partition have 1,024 cursors each. No node of 200 MB may exit when one
operation uses all of them.

Usage: cursor_checkpoint_exit.py append|expire|stat. With --control the streams have 8 cursors each.
"""

import json
import subprocess
import sys

from rig import IS_CONTROL, Cluster, run_scenario, wait_until

STREAMS = [f"topic-{index}" for index in range(300)]


def check_exits() -> tuple[bool, str]:
    cluster = Cluster(java_options="-XX:MaxRAM=200m -XX:ActiveProcessorCount=1")
    cluster.form_cluster("--partitions", "1")
    load = cluster.start_java_client(
        "Cursors.java",
        "set-slowly",
        len(STREAMS),
        8 if IS_CONTROL else 1024,
        255,
        stdout=subprocess.PIPE,
    )
    wait_until(lambda: load.poll() is not None or cluster.get_exited_nodes(), 200)
    if cluster.get_exited_nodes():
        return True, f"exit codes by node while cursors were set: {cluster.get_exited_nodes()}"
    output = load.communicate(timeout=1)[0]
    assert output.endswith(f"succeeded={len(STREAMS)}\n"), "the streams were not created"
    if sys.argv[1] == "append":
        body = json.dumps({"appends": [{"stream": name, "data": "x"} for name in STREAMS]})
        headers = {"Content-Type": "application/json"}
        result = cluster.send_http(0, "POST", "/v1/commit", body, headers, 35)[1]
    elif sys.argv[1] == "expire":
        command = cluster.run_command("retention", "set", "--prefix", "topic-", "--max-age", "1s")
        assert command.returncode == 0, command.stderr
        result = command.stdout
    else:
        command = cluster.run_command("stat", *STREAMS)
        result = command.stderr or command.stdout
    exited_nodes = wait_until(cluster.get_exited_nodes, 20)
    commit_count = cluster.count_probe_commits()
    return bool(exited_nodes) or commit_count < 100, (
        f"exit codes by node: {cluster.get_exited_nodes()}; {commit_count} of 100 commits succeed; "
        f"the result was {result[:200]!r}"
    )


run_scenario(check_exits)
