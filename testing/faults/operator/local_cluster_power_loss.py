"""`cluster start` must restart its nodes after a power loss. --control syncs the disk before it."""

import os
import signal
import subprocess
import time

from faulty_disk import create_disks
from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario


def check_restart():
    servers = Servers()
    os.environ["TANDEM_JAVA_OPTS"] = servers.java_options
    (disk,) = create_disks([servers.root / "disk"])
    directory = disk.mount_point / "cluster"
    arguments = ["cluster", "start", "--nodes", "1", "--partitions=48", "--dir", str(directory)]
    arguments += ["--base-port", str(BASE_PORT), "--", "--http-listen", "off"]
    arguments += ["--continuity-dir", str(servers.memory_root)]
    try:
        assert servers.show_command([0], *arguments).returncode == 0
        assert servers.show_command([0], "append", "inbox", "record").returncode == 0
        time.sleep(10)
        if IS_CONTROL:
            subprocess.run(["sync", "--file-system", directory], check=True)
        os.kill(int((directory / "node-0/pid").read_text()), signal.SIGKILL)
        time.sleep(1)
        disk.cycle_power()
        log_step("cluster.json has", (directory / "cluster.json").stat().st_size, "bytes")
        result = servers.show_command([0], *arguments)
        return result.returncode != 0, f"cluster start exited with {result.returncode}"
    finally:
        servers.run_command([0], "cluster", "stop", "--dir", str(directory))
        disk.close()


run_scenario(check_restart)
