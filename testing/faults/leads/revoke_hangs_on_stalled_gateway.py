"""`token revoke` must work while the disk of one node is stalled.

The syncs of one of three nodes hang. Nine tokens are then revoked one after another, with the
address of a healthy node. --control leaves the disk working. Needs a C compiler.
"""

import subprocess
import time

import rig

NODE = 2


def run_rounds():
    cluster = rig.Cluster(3, has_proxies=True).enable_secret()
    library_path, trigger_path = cluster.directory / "stall_sync.so", cluster.directory / "trigger"
    source_path = rig.SCRIPT_DIRECTORY / "stall_sync.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path, "-ldl"], check=True)
    cluster.node_environments[NODE] = {
        "LD_PRELOAD": str(library_path),
        "STALL_TRIGGER": str(trigger_path),
    }
    cluster.initialize("--partitions", "6")
    names = [f"token-{index}" for index in range(9)]
    tokens = {name: cluster.create_token(name, "monitor") for name in names}
    if not rig.IS_CONTROL:
        trigger_path.touch()
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        cluster.call_http(0, "/v1/commit", {"appends": [{"stream": "a", "data": "x"}]})
        time.sleep(0.1)
    status = cluster.get_status()
    print("disks:", [node["disk"] for node in status["nodes"]], "controller:", status["controller"])
    failure_count = 0
    for name in names:
        result = cluster.run_command("token", "revoke", name, "--timeout", "15", nodes=[0])
        if result.returncode != 0:
            failure_count += 1
            print(result.stderr.strip())
    valid_count = sum(
        cluster.call_http(0, "/metrics", token=tokens[name])[0] == 200 for name in names
    )
    return failure_count > 0, (
        f"{failure_count} of {len(names)} revocations failed; {valid_count} tokens are still valid"
    )


rig.run_scenario(run_rounds)
