"""The rig `servers` with the default partition count, and helpers for probes."""

import json
import sys

sys.path.insert(0, "testing/faults")
from rigs import servers as servers_rig
from rigs.servers import IS_CONTROL, log_step, run_scenario, wait_until  # noqa: F401

STREAMS = [f"agent-{index}" for index in range(100)]


class Servers(servers_rig.Servers):
    def initialize(self, nodes, *init_options):
        arguments = ["cluster", "init", "--json", "--expected-nodes", str(len(nodes))]
        results = []

        def try_init():
            results.append(self.run_command(nodes, *arguments, *init_options))
            return results[-1].returncode == 0

        assert wait_until(try_init, 120), results[-1].stderr
        self.cluster_id = json.loads(results[-1].stdout)["cluster_id"]
        self.cluster_ids |= dict.fromkeys(nodes, self.cluster_id)

    def get_probe_codes(self, nodes, path="/rejoined"):
        return [self.call_http(node, "GET", path, timeout=2)[0] for node in nodes]

    def have_rejoined(self, nodes):
        return set(self.get_probe_codes(nodes)) == {200}

    def count_writable_streams(self, node, seconds=5):
        """Sends one request per stream, so that an unavailable partition blocks no other."""
        from concurrent.futures import ThreadPoolExecutor

        def commit_record(stream):
            transaction = {"appends": [{"stream": stream, "data": "probe"}]}
            results = self.commit_transactions(node, [transaction], seconds)
            return results[0].get("status") == "committed"

        with ThreadPoolExecutor(len(STREAMS)) as executor:
            return sum(executor.map(commit_record, STREAMS))
