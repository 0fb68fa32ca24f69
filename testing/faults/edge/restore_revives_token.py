"""A restore, or a recovery of the controller, must not make a revoked token valid again.

A token is revoked after a backup, which is then restored. With --recover it is revoked while node 0
is down, and the cluster is recovered from that node alone. --control revokes it earlier.

--unconfirmed leaves out `disk set-cluster`, and --reboot deletes the continuity files. --snapshot
keeps each file's creation time, as a snapshot of the volume does. --overwrite copies the backup
over the existing files. --live-copy takes the backup from running nodes, which crash later.
--previous-release takes it from nodes of release 0.3.0, over a minute before the restore, and
--drop-times restores it without its modification times.
"""

import shutil
import signal
import sys
import time

import rig
from rig import IS_CONTROL, TANDEM, Cluster, run_scenario, wait_until

from rigs.common import restore_directory  # isort: skip
from rigs.previous_release import find_previous_release  # isort: skip

NODES = (0, 1, 2)


def require_command(cluster, *arguments):
    result = cluster.run_cli(*arguments)
    assert result.returncode == 0, f"{arguments} failed: {result.stderr}"
    return result.stdout


def stop_nodes(cluster, *nodes):
    for node in nodes:
        cluster.send_signal(node, signal.SIGKILL)


def commit_record(cluster, node, token=None):
    body = {"appends": [{"stream": "agent", "data": "x"}]}
    return cluster.send_request(node, "POST", "/v1/commit", body, timeout_seconds=40, token=token)


def restore_backup(cluster):
    is_live_copy = "--live-copy" in sys.argv
    for node in NODES:
        cluster.send_signal(node, signal.SIGSTOP if is_live_copy else signal.SIGKILL)
    for node in NODES:
        shutil.copytree(cluster.root / f"data-{node}", cluster.root / f"backup-{node}")
    if "--previous-release" in sys.argv:
        rig.TANDEM = TANDEM
        time.sleep(61)
    if is_live_copy:
        for node in NODES:
            cluster.send_signal(node, signal.SIGCONT)
    else:
        cluster.start_nodes(*NODES)
    assert cluster.wait_until_healthy()
    require_command(cluster, "token", "revoke", "leaked")
    stop_nodes(cluster, *NODES)
    for node in NODES:
        directory = cluster.root / f"data-{node}"
        restore_directory(cluster.root / f"backup-{node}", directory, "--snapshot" in sys.argv)
        if "--unconfirmed" in sys.argv:
            continue
        require_command(
            cluster,
            "disk",
            "set-cluster",
            "--data-dir",
            str(directory),
            "--cluster-id",
            cluster.cluster_id,
        )
    if "--reboot" in sys.argv:
        for path in cluster.continuity_directory.iterdir():
            path.unlink()
    cluster.start_nodes(*NODES)


def recover_from_stale_node(cluster):
    stop_nodes(cluster, 0)
    require_command(cluster, "token", "revoke", "leaked")
    stop_nodes(cluster, 1, 2)
    cluster.start_nodes(0)
    assert wait_until(lambda: cluster.run_cli("status").returncode == 0, 60)
    require_command(
        cluster,
        "partition",
        "recover",
        "--lost",
        cluster.get_addresses([1, 2]),
        "--accept-data-loss",
    )
    for node in (1, 2):
        shutil.rmtree(cluster.root / f"data-{node}")
    cluster.start_nodes(1, 2)


def run():
    if "--previous-release" in sys.argv:
        rig.TANDEM = str(find_previous_release() / "bin/tandem")
    cluster = Cluster()
    cluster.enable_secret()
    cluster.form_cluster("--partitions", "4")
    leaked, kept = (
        cluster.create_token(name, "--allow", "append,sender:") for name in ("leaked", "kept")
    )
    if IS_CONTROL:
        require_command(cluster, "token", "revoke", "leaked")
    (recover_from_stale_node if "--recover" in sys.argv else restore_backup)(cluster)
    assert wait_until(lambda: all(commit_record(cluster, node)[0] == 200 for node in NODES), 90)
    if commit_record(cluster, 0, leaked)[0] == 200:
        return True, "the revoked token commits again"
    status, body = commit_record(cluster, 0, kept)
    texts = [
        body.decode(),
        cluster.run_cli("append", "agent", "x", token=kept).stderr,
        require_command(cluster, "status"),
    ]
    print(status, *texts, require_command(cluster, "token", "list"), sep="\n")
    if not all("tandem token confirm" in text for text in texts):
        return True, "HTTP, the command line or status does not name the remedy"
    require_command(cluster, "token", "revoke", "leaked")
    require_command(cluster, "token", "confirm", "--all")
    statuses = [
        commit_record(cluster, node, token)[0] for token in (leaked, kept) for node in NODES
    ]
    return statuses != [401] * 3 + [200] * 3, f"after the confirmation, commits get {statuses}"


run_scenario(run)
