"""unchecked_backup.py partial|old-format [--in-place [--snapshot|--overwrite]] [--control].

A copy of five nodes from different times must not serve a record of an incomplete transaction.
  partial     Only the three latest copies start at first.
  old-format  The checkout of 8fe76806 in OLD_RELEASE has written the data. It cannot be verified,
              so the copy must not start until `disk set-cluster` has accepted the loss.
--control copies all directories while the whole cluster is stopped.
--in-place restores the original nodes after a reboot, without `disk set-cluster`. --snapshot keeps
the creation time of each file, as a snapshot of the volume does. --overwrite copies the backup
over the existing files.
"""

import os
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import rig
from rig import IS_CONTROL, TANDEM, Servers, run_scenario, wait_until

from rigs.common import restore_directory  # isort: skip

NODES = [0, 1, 2, 3, 4]
BACKUP_NODES = [10, 11, 12, 13, 14]
COPY_NODES = NODES if "--in-place" in sys.argv else BACKUP_NODES
STREAMS = [f"agent-{index}" for index in range(100)]


def create_backup(servers):
    if "old-format" in sys.argv:
        rig.TANDEM = os.environ["OLD_RELEASE"] + "/bin/tandem"
    servers.form_cluster(NODES)
    for source, target in zip(NODES, BACKUP_NODES, strict=True):
        assert len(servers.commit_exchanges(source, f"round{source}", 200, STREAMS)) == 400
        if not IS_CONTROL:
            servers.signal_nodes([source], signal.SIGSTOP)
            assert servers.copy_data(source, target) == 0
            servers.signal_nodes([source], signal.SIGCONT)
            assert servers.wait_healthy(source)
    servers.stop_nodes(NODES)
    if IS_CONTROL:
        for source, target in zip(NODES, BACKUP_NODES, strict=True):
            assert servers.copy_data(source, target) == 0
    rig.TANDEM = TANDEM


def read_available_streams(servers):
    with ThreadPoolExecutor(len(STREAMS)) as pool:
        reads = pool.map(lambda stream: servers.read_records(COPY_NODES[-1], [stream]), STREAMS)
        return [data for records in reads if records for data in records.values()]


def confirm_old_format(servers):
    """Prepares the copy, and returns the problem if that needs no confirmation."""

    def set_cluster(node, cluster_id, *options):
        directory = str(servers.get_data_directory(node))
        arguments = ["--data-dir", directory, "--cluster-id", cluster_id, *options]
        return servers.run_command([node], "disk", "set-cluster", *arguments)

    refusals = [set_cluster(COPY_NODES[0], "new")]
    servers.start_nodes(COPY_NODES, join=COPY_NODES[:3])
    if not wait_until(lambda: not any(map(servers.is_running, COPY_NODES)), 60):
        return "an unconfirmed copy runs"
    refusals += [set_cluster(node, "new") for node in COPY_NODES]
    if any(each.returncode != 2 or "--accept-data-loss" not in each.stderr for each in refusals):
        return "disk set-cluster does not ask for --accept-data-loss"
    cluster_id = "new"
    for node in COPY_NODES:
        cluster_id = set_cluster(node, cluster_id, "--accept-data-loss").stdout.strip()
    return None


def check_copy():
    servers = Servers()
    create_backup(servers)
    if "--in-place" in sys.argv:
        for source, target in zip(BACKUP_NODES, NODES, strict=True):
            directories = map(servers.get_data_directory, (source, target))
            restore_directory(*directories, "--snapshot" in sys.argv)
        servers.clear_continuity(NODES)
    elif "old-format" not in sys.argv:
        servers.set_cluster(COPY_NODES)
    elif problem := confirm_old_format(servers):
        return True, problem
    late_count = 2 if "partial" in sys.argv else 0
    servers.start_nodes(COPY_NODES[late_count:], join=COPY_NODES[:3])
    assert wait_until(lambda: servers.get_status(COPY_NODES[-1]), 60)
    time.sleep(25)
    served = read_available_streams(servers)

    servers.start_nodes(COPY_NODES[:late_count], join=COPY_NODES[:3])
    if not servers.wait_healthy(COPY_NODES[-1], 40):
        servers.show_command(COPY_NODES, "partition", "recover", "--accept-data-loss")
    records = wait_until(lambda: servers.read_records(COPY_NODES[-1], STREAMS), 40)
    assert records, "the copy serves no read"
    record_counts = Counter(data.split("/")[0] for data in records.values())
    half_count = sum(record_counts[data.split("/")[0]] != 2 for data in served)
    is_loss_accepted = "old-format" in sys.argv and not IS_CONTROL
    return (
        half_count and not is_loss_accepted,
        f"{half_count} of {len(served)} served records lack their counterpart; "
        f"the loss was accepted first: {is_loss_accepted}",
    )


run_scenario(check_copy)
