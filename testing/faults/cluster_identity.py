"""Forms the rigs' clusters, and states their ids to empty nodes and to copied directories."""

import json
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path

INIT_TIMEOUT_SECONDS = 120

# The default depends on the machine's cores, and a case must stage on every machine.
PARTITION_COUNT = 48


def initialize_cluster(
    run_command: Callable[..., subprocess.CompletedProcess], node_count: int, *options: str
) -> str:
    """Repeats `cluster init` through `run_command(*arguments)`, and returns the cluster id.

    Unless `options` say otherwise, the replica count is at most `node_count`, so that the cluster
    becomes healthy.
    """
    if node_count < 3 and "--replicas" not in options:
        options += ("--replicas", str(node_count))
    if not any(option.startswith("--partitions") for option in options):
        options += ("--partitions", str(PARTITION_COUNT))
    arguments = ["cluster", "init", "--json", "--expected-nodes", str(node_count), *options]
    deadline = time.monotonic() + INIT_TIMEOUT_SECONDS
    while (result := run_command(*arguments)).returncode != 0:
        assert time.monotonic() < deadline, f"cluster init failed: {result.stderr}"
        time.sleep(0.2)
    return json.loads(result.stdout)["cluster_id"]


def get_join_environment(cluster_id: str | None, data_directory: Path | str) -> dict[str, str]:
    """Returns the variables that let a node on `data_directory` join `cluster_id`.

    A member's directory gets none, because it must start without the setting. Earlier releases
    ignore the variable, but would reject the option.
    """
    if cluster_id is None or Path(data_directory, "tandem/label").exists():
        return {}
    return {"TANDEM_CLUSTER_ID": cluster_id}


def set_cluster(data_directories: Iterable[Path | str], cluster_id: str = "new") -> str:
    """Runs `disk set-cluster` on the directories of stopped nodes, and returns their cluster id.

    The default prepares a copy. The stored id confirms a move or a restore.
    """
    for directory in data_directories:
        options = ["--data-dir", str(directory), "--cluster-id", cluster_id]
        result = subprocess.run(
            ["bin/tandem", "disk", "set-cluster", *options], capture_output=True, text=True
        )
        assert result.returncode == 0, f"disk set-cluster failed: {result.stderr}"
        cluster_id = result.stdout.strip()
    return cluster_id
