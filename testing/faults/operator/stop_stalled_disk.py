"""A node must exit within `stop-timeout` after SIGTERM, also while its syncs hang.

--control leaves the disk working. Needs a C compiler.
"""

import signal
import subprocess
import time
from pathlib import Path

from rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

STREAMS = [f"agent-{index}" for index in range(100)]


def check_stop():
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
    servers.form_cluster(range(3))
    if not IS_CONTROL:
        trigger_path.touch()
    assert len(servers.commit_exchanges(0, "exchange", 100, STREAMS)) == 200
    time.sleep(4)
    start_time = time.monotonic()
    servers.signal_nodes([2], signal.SIGTERM)
    has_exited = wait_until(lambda: not servers.is_running(2), 70)
    log_step(servers.read_log(2).splitlines()[-1])
    return (
        not has_exited,
        f"{time.monotonic() - start_time:.0f} s after SIGTERM, the exit code is "
        f"{servers.processes[2].poll()}",
    )


run_scenario(check_stop)
