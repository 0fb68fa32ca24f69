"""Runs several clusters of real server processes side by side. Use it from the root of a
checkout."""

import asyncio
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, "testing/faults/rigs")
sys.path.insert(0, "clients/python/src")
from common import has_records, log_step, restore_directory, run_and_exit, wait_until  # noqa: F401

TANDEM = str(Path("bin/tandem").resolve())
IS_CONTROL = "--control" in sys.argv
ROOT = Path(tempfile.mkdtemp(prefix="tandem-backup-case-"))
HTTP_PORT_OFFSET = 1000
RESOURCES = []

for variable in [name for name in os.environ if name.startswith("AWS_")]:
    del os.environ[variable]
os.environ.update(
    AWS_EC2_METADATA_DISABLED="true",
    AWS_CONFIG_FILE="/dev/null",
    AWS_SHARED_CREDENTIALS_FILE="/dev/null",
    AWS_ACCESS_KEY_ID="test-access-key",
    AWS_SECRET_ACCESS_KEY="test-secret-key",
    AWS_REGION="us-east-1",
)


def run_tandem(*arguments, stdin="", timeout=120, environment=None):
    arguments = [str(argument) for argument in arguments]
    try:
        return subprocess.run(
            [TANDEM, *arguments],
            input=stdin,
            capture_output=True,
            text=True,
            timeout=timeout,
            env=os.environ | (environment or {}),
        )
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(arguments, 124, "", "timed out")


class Cluster:
    """Every server setting is the default, apart from addresses, directories and `options`."""

    def __init__(self, name, first_port, size=3, options=(), java_options="-XX:MaxRAM=1g"):
        self.first_port, self.size, self.options = first_port, size, list(options)
        self.java_options = java_options
        self.root = ROOT / name
        self.root.mkdir()
        self.continuity_directory = tempfile.mkdtemp(prefix="tandem-test-", dir="/dev/shm")
        self.processes, self.node_options, self.environment = {}, {}, {}
        self.cluster_id = self.join_addresses = None
        RESOURCES.append(self)

    def get_addresses(self, nodes=None):
        nodes = range(self.size) if nodes is None else nodes
        return ",".join(f"127.0.0.1:{self.first_port + node}" for node in nodes)

    def get_data_directory(self, node):
        return self.root / f"data-{node}"

    def read_log(self, node):
        return (self.root / f"log-{node}").read_text(errors="replace")

    def start_nodes(self, *nodes):
        for node in nodes:
            command = [TANDEM, "server", "--data-dir", self.get_data_directory(node)]
            command += ["--listen", self.get_addresses([node])]
            command += [
                "--join",
                self.join_addresses or self.get_addresses(range(min(3, self.size))),
            ]
            command += ["--cluster-id", self.cluster_id] if self.cluster_id else []
            command += [*self.options, *self.node_options.get(node, ())]
            with (self.root / f"log-{node}").open("a") as log:
                self.processes[node] = subprocess.Popen(
                    [str(part) for part in command],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=os.environ
                    | self.environment
                    | {
                        "TANDEM_CONTINUITY_DIR": self.continuity_directory,
                        "TANDEM_JAVA_OPTS": f"{self.java_options} -Djava.io.tmpdir={self.root}",
                    },
                )

    def form_cluster(self, partition_count=3):
        run_tandem("--help", timeout=280)  # Builds once, if needed.
        self.start_nodes(*range(self.size))
        arguments = ["cluster", "init", "--json", "--expected-nodes", self.size]
        arguments += ["--partitions", partition_count, "--replicas", min(3, self.size)]
        results = []
        assert wait_until(
            lambda: results.append(self.run_command(*arguments)) or results[-1].returncode == 0, 120
        ), f"cluster init failed: {results[-1].stderr}"
        self.cluster_id = json.loads(results[-1].stdout)["cluster_id"]
        assert self.wait_healthy(), "the new cluster is not healthy"
        return self

    def stop_nodes(self, *nodes, signal_number=signal.SIGTERM):
        for node in nodes:
            self.processes[node].send_signal(signal_number)
        for node in nodes:
            self.processes[node].wait()

    def run_command(self, *arguments, **options):
        environment = {"TANDEM_SERVERS": self.get_addresses()}
        return run_tandem(*arguments, environment=environment, **options)

    def check_command(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        assert result.returncode == 0, f"{arguments} failed: {result.stdout[-300:]}{result.stderr}"
        return result.stdout

    def commit_transactions(self, transactions):
        """Returns the decoded result of each transaction, in their order."""
        lines = "".join(json.dumps(transaction) + "\n" for transaction in transactions)
        output = self.check_command("commit", stdin=lines)
        return sorted(map(json.loads, output.splitlines()), key=lambda result: result["line"])

    def send_http(self, node, path, timeout=5):
        """Returns the body of a complete response with status 200, or else None."""
        port = self.first_port + HTTP_PORT_OFFSET + node
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def get_status(self, node=0):
        return json.loads(self.send_http(node, "/v1/status") or "{}")

    def wait_healthy(self, node=0, timeout_seconds=90):
        return wait_until(lambda: self.get_status(node).get("healthy"), timeout_seconds)

    def get_counter(self, name, nodes=None):
        """Returns the sum of the counter `name` over `nodes`."""
        total = 0
        for node in range(self.size) if nodes is None else nodes:
            for line in (self.send_http(node, "/metrics") or "").splitlines():
                if f'"{name}"' in line:
                    total += int(float(line.split()[-1]))
        return total

    def close(self):
        self.stop_nodes(*self.processes, signal_number=signal.SIGKILL)
        shutil.rmtree(self.continuity_directory, ignore_errors=True)


class RootDirectory:
    def close(self):
        if not os.environ.get("TEST_KEEP"):
            shutil.rmtree(ROOT, ignore_errors=True)


def list_objects(directory):
    return sorted(
        path for path in Path(directory).rglob("*") if path.is_file() and has_records(path)
    )


def run_scenario(scenario):
    def list_resources():
        yield from RESOURCES
        yield RootDirectory()

    is_coroutine = asyncio.iscoroutinefunction(scenario)
    run = (
        (lambda: asyncio.new_event_loop().run_until_complete(scenario()))
        if is_coroutine
        else scenario
    )
    run_and_exit(run, list_resources())
