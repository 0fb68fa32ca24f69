"""Adds the default partition count and side-by-side clusters to rigs/loopback.py."""

import json
import os
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/faults")
from rigs import loopback
from rigs.common import wait_until

DEFAULT_HTTP_PORT_OFFSET = 1000


class DefaultCluster(loopback.Cluster):
    """Node `n` listens on `FIRST_PORT + port_offset + n`."""

    def __init__(self, size=3, options=(), port_offset=0):
        super().__init__(size, options)
        self.port_offset = port_offset

    def get_addresses(self, nodes=None):
        nodes = range(self.size) if nodes is None else nodes
        return super().get_addresses([self.port_offset + node for node in nodes])

    def start_nodes(self, *nodes):
        for node in nodes:
            command = [loopback.TANDEM, "server", "--data-dir", str(self.root / f"data-{node}")]
            command += ["--listen", self.get_addresses([node]), "--join", self.get_addresses()]
            command += ["--cluster-id", self.cluster_id] if self.cluster_id else []
            with (self.root / f"log-{node}").open("a") as log:
                self.processes[node] = subprocess.Popen(
                    [*command, *self.options, *self.node_options.get(node, ())],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=os.environ
                    | {
                        "TANDEM_CONTINUITY_DIR": self.continuity_directory,
                        "TANDEM_JAVA_OPTS": f"{self.java_options} -Djava.io.tmpdir={self.root}",
                    },
                )

    def form_cluster(self):
        subprocess.run([loopback.TANDEM, "--help"], capture_output=True)  # Builds once, if needed.
        self.start_nodes(*range(self.size))
        arguments = ["cluster", "init", "--json", "--expected-nodes", str(self.size)]
        arguments += ["--replicas", str(min(3, self.size))]
        output = wait_until(lambda: self.run_command(*arguments).stdout, 120)
        self.cluster_id = json.loads(output)["cluster_id"]
        assert self.wait_healthy(), "the new cluster is not healthy"
        return self

    def send_http(self, node, method, path, body=None):
        offset = self.port_offset + DEFAULT_HTTP_PORT_OFFSET - loopback.HTTP_PORT_OFFSET
        return super().send_http(offset + node, method, path, body)

    def check_command(self, *arguments, **options):
        """Returns the standard output of a command that must exit with 0."""
        result = self.run_command(*map(str, arguments), **options)
        assert result.returncode == 0, f"{arguments} failed: {result.stdout}{result.stderr}"
        return result.stdout
