"""A copy of a running cluster's files must serve, or `status` must name a step that makes it serve.

The three directories are copied one after the other under light load, file by file in the order of
their names. A pause of 10 s after `log` stands for the time that a large log takes. --control makes
the same copies of a stopped cluster.
"""

import subprocess
import threading
import time

from rig import IS_CONTROL, Servers, log_step, run_scenario

NODES = [0, 1, 2]
COPY_NODES = [10, 11, 12]
STREAMS = [f"agent-{index}" for index in range(40)]


def copy_files(servers, source, target):
    target_directory = servers.get_data_directory(target) / "tandem"
    target_directory.mkdir(parents=True)
    for path in sorted((servers.get_data_directory(source) / "tandem").iterdir()):
        subprocess.run(["cp", "-a", path, target_directory], check=True)
        time.sleep(10 if path.name == "log" and not IS_CONTROL else 0)


def check_copy():
    servers, stop_event = Servers(), threading.Event()
    servers.form_cluster(NODES)

    def run_load():
        while not stop_event.wait(0.2):
            servers.commit_exchanges(0, "exchange", 40, STREAMS)

    def count_leaderless(seconds):
        servers.wait_healthy(COPY_NODES[0], seconds)
        status = servers.get_status(COPY_NODES[0])
        log_step(status["summary"], status["problems"])
        return sum(partition["leader"] == 0 for partition in status["partitions"])

    threading.Thread(target=run_load, daemon=True).start()
    time.sleep(3)
    if IS_CONTROL:
        servers.stop_nodes(NODES)
    for source, target in zip(NODES, COPY_NODES, strict=False):
        copy_files(servers, source, target)
    stop_event.set()
    servers.kill_nodes(NODES)

    servers.set_cluster(COPY_NODES)
    servers.start_nodes(COPY_NODES, join=COPY_NODES)
    if count_leaderless(25) == 0:
        return False, "every partition of the copy has a leader"
    servers.show_command(
        COPY_NODES, "node", "trust-disk", "--all", "--accept-data-loss", "--timeout", "15"
    )
    count_leaderless(10)
    servers.show_command(
        COPY_NODES, "partition", "recover", "--accept-data-loss", "--timeout", "15"
    )
    leaderless_count = count_leaderless(10)
    return (
        leaderless_count > 0,
        f"{leaderless_count} of the copy's 48 partitions have no leader after trust-disk and "
        f"partition recover",
    )


run_scenario(check_copy)
