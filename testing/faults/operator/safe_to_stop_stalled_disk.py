"""`node safe-to-stop` must not count a replica whose disk is stalled.

The syncs of node 2 hang. The script asks whether node 1 is safe to stop, stops it if so, and
commits. --control leaves the disk working. Needs a C compiler.
"""

import subprocess
import time
from pathlib import Path

from rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES = [0, 1, 2]
STREAMS = [f"agent-{index}" for index in range(100)]


def check_safe_to_stop():
    servers = Servers()
    library_path, trigger_path = servers.root / "stall_sync.so", servers.root / "trigger"
    subprocess.run(
        [
            "cc",
            "-shared",
            "-fPIC",
            "-o",
            library_path,
            Path(__file__).with_name("stall_sync.c"),
            "-ldl",
        ],
        check=True,
    )
    servers.start_nodes(
        [2], environment={"LD_PRELOAD": str(library_path), "STALL_TRIGGER": str(trigger_path)}
    )
    servers.form_cluster(NODES)
    if not IS_CONTROL:
        trigger_path.touch()
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        assert len(servers.commit_exchanges(0, "before", 100, STREAMS)) == 200
        time.sleep(0.1)
    if not IS_CONTROL:
        assert wait_until(
            lambda: any(node["disk"] == "stalled" for node in servers.get_status(0)["nodes"]), 10
        ), "no stalled disk"
    servers.show_command([0], "status")
    if servers.show_command([0], "node", "safe-to-stop", servers.get_address(1)).returncode != 0:
        assert not IS_CONTROL, "safe-to-stop refused in a healthy cluster"
        return False, "safe-to-stop refused"
    servers.stop_nodes([1])
    log_step("stopped", servers.get_address(1))
    committed_count = len(servers.commit_exchanges(0, "after", 100, STREAMS, seconds=15)) // 2
    servers.show_command([0], "status")
    return (
        committed_count < 100,
        f"safe-to-stop exited with 0; after the stop {committed_count} of 100 exchanges "
        f"committed in 15 s",
    )


run_scenario(check_safe_to_stop)
