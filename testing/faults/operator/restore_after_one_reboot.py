"""The restore of docs/operations/backup.md must succeed although one machine has rebooted
before it.

All three nodes are restored from the copies of one stop. The machine of node 3 reboots while they
are stopped, as a repaired or replaced machine does. --control reboots no machine.
--keep-continuity omits the step that deletes the continuity files. `status` must then name the
older disks and a command that ends the wait.
"""

import subprocess
import sys

from rig import IS_CONTROL, Servers, log_step, run_scenario

NODES = [0, 1, 2]
STREAMS = [f"agent-{index}" for index in range(40)]


def check_restore():
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "4")
    acknowledged = servers.commit_exchanges(0, "saved", 40, STREAMS)
    assert len(acknowledged) == 80
    directories = [servers.get_data_directory(node) / "tandem" for node in NODES]
    servers.stop_nodes(NODES)
    for node, directory in enumerate(directories):
        subprocess.run(["cp", "-aT", directory, servers.root / f"backup-{node}"], check=True)
    servers.start_nodes(NODES)
    assert servers.wait_healthy(0), "the cluster is not healthy after the backup"
    assert len(servers.commit_exchanges(0, "later", 40, STREAMS)) == 80

    servers.stop_nodes(NODES)
    servers.clear_continuity([] if IS_CONTROL else [2])
    for node, directory in enumerate(directories):
        directory.rename(directory.with_name("tandem.before-restore"))
        subprocess.run(["cp", "-aT", servers.root / f"backup-{node}", directory], check=True)
    keeps_continuity = "--keep-continuity" in sys.argv
    servers.clear_continuity([] if keeps_continuity else NODES)
    servers.start_nodes(NODES)
    is_healthy = servers.wait_healthy(0)
    summary = servers.get_status(0)["summary"]
    command = ["node", "trust-disk", "--all", "--accept-data-loss"]
    if keeps_continuity and "older disks" in summary and " ".join(command) in summary:
        servers.show_command(NODES, *command)
        is_healthy = servers.wait_healthy(0, 30)
    has_records = servers.read_records(0, STREAMS) == acknowledged
    log_step("the cluster serves the backup's records:", has_records)
    return not (is_healthy and has_records), summary


run_scenario(check_restore)
