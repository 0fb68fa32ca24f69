"""Three nodes whose data directories are small tmpfs mounts. Importing this module restarts the
script in a private mount namespace, which needs root.
"""

import base64
import json
import os
import subprocess
import sys

if not os.environ.get("TEST_IN_MOUNT_NAMESPACE"):
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, "-B", *sys.argv],
        os.environ | {"TEST_IN_MOUNT_NAMESPACE": "1"},
    )

sys.path.insert(0, "testing/faults/rigs")
from servers import IS_CONTROL, TANDEM, Servers, log_step, run_scenario, wait_until  # noqa: F401

OLD_NODES = range(3)
KEY_RANDOM_BYTES = 186
EXIT_CAUSES = ("No space left on device", "OutOfMemoryError")


def encode_random(byte_count):
    return base64.b64encode(os.urandom(byte_count)).decode()


class TmpfsServers(Servers):
    def __init__(self, disk_mib):
        subprocess.run([TANDEM, "--help"], capture_output=True)  # Builds once, if needed.
        super().__init__()
        self.java_options = "-XX:MaxRAM=512m"
        for node in OLD_NODES:
            directory = self.get_data_directory(node)
            directory.mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={disk_mib}m,mode=700", "tmpfs", directory],
                check=True,
            )

    def form_default_cluster(self, *init_options):
        """Unlike `form_cluster`, it keeps the default partition count. Returns that count."""
        self.start_nodes(OLD_NODES)
        wait_until(
            lambda: self.run_command(OLD_NODES, "cluster", "init", *init_options).returncode == 0,
            60,
        )
        assert self.wait_healthy(0), "the cluster did not form"
        status = self.get_status(0)
        self.cluster_id = status["cluster_id"]
        return len(status["partitions"])

    def list_free_mib(self):
        results = [os.statvfs(self.get_data_directory(node)) for node in OLD_NODES]
        return [result.f_bavail * result.f_frsize >> 20 for result in results]

    def write_keys(self, senders, key_count, is_key_in_data=False):
        """Commits `key_count` records of one byte, each with a random idempotency key. With
        `is_key_in_data`, that text is the record instead.
        """
        path = self.root / "keys.jsonl"
        with path.open("w") as output:
            for index in range(key_count):
                key = encode_random(KEY_RANDOM_BYTES)
                stream = senders[index % len(senders)]
                transaction = {
                    "appends": [{"stream": stream, "data": key if is_key_in_data else "x"}],
                    "idempotency_key": None if is_key_in_data else key,
                }
                print(json.dumps(transaction), file=output)
        result = self.run_command(OLD_NODES, "commit", str(path), timeout=130)
        path.unlink()
        assert result.returncode == 0, f"tandem commit failed: {result.stderr[-300:]}"

    def restart_exited_nodes(self):
        """Starts the old nodes that have exited, as a service manager would, and returns them."""
        nodes = [node for node in OLD_NODES if not self.is_running(node)]
        for node in nodes:
            causes = [cause for cause in EXIT_CAUSES if cause in self.read_log(node)]
            log_step(f"node {node} exited with code {self.processes[node].returncode}:", causes)
        self.start_nodes(nodes)
        return nodes

    def close(self):
        self.kill_nodes(list(self.processes))
        self.processes.clear()
        for node in OLD_NODES:
            subprocess.run(["umount", self.get_data_directory(node)])
        super().close()
