"""Three server processes, with commands, HTTP calls and faults. Run the scripts from a checkout's
root.

TEST_PORT is the first of 20 ports. TEST_KEEP=1 keeps the temporary directory. Exit codes: 0
correct, 1 the bug shows, 2 not staged.
"""

import hashlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from functools import partial
from pathlib import Path
from typing import ClassVar

sys.path.append(str(Path(__file__).parent.parent))
from cluster_identity import get_join_environment, initialize_cluster
from idempotency_keys import add_missing_keys
from rigs.common import log_step, run_and_exit, wait_until

sys.path.insert(0, "clients/python/src")
BASE_PORT = int(os.environ.get("TEST_PORT", "20000"))
HTTP_PORT_OFFSET = 10
IS_CONTROL = "--control" in sys.argv
NODES = (0, 1, 2)


def count_lost_records(acknowledged, records):
    return sum(records.get(key) != data for key, data in acknowledged.items())


class Cluster:
    """A node index selects a port, a data directory and a continuity directory."""

    instances: ClassVar[list] = []

    def __init__(self, options=()):
        self.options, self.processes, self.node_ids = list(options), {}, {}
        self.root = Path(tempfile.mkdtemp(prefix="tandem-seeds-")).resolve()
        self.memory_root = Path(tempfile.mkdtemp(prefix="tandem-seeds-", dir="/dev/shm"))
        Cluster.instances.append(self)
        self.cluster_id = None

    def get_host(self, node):
        return "127.0.0.1"

    def get_command_prefix(self, node):
        return []

    def get_addresses(self, *nodes):
        return ",".join(f"{self.get_host(node)}:{BASE_PORT + node}" for node in nodes)

    def get_data_directory(self, node):
        return self.root / f"data-{node}"

    def get_continuity_directory(self, node):
        return self.memory_root / str(node)

    def list_log_lines(self, node, *patterns):
        lines = (self.root / f"log-{node}").read_text(errors="replace").splitlines()
        return [line for line in lines if any(pattern in line for pattern in patterns)]

    def start_nodes(self, *nodes):
        for node in nodes:
            self.get_continuity_directory(node).mkdir(exist_ok=True)
            command = [
                *self.get_command_prefix(node),
                "bin/tandem",
                "server",
                "--data-dir",
                str(self.get_data_directory(node)),
                "--continuity-dir",
                str(self.get_continuity_directory(node)),
                "--listen",
                self.get_addresses(node),
                "--http-listen",
                f"{self.get_host(node)}:{BASE_PORT + HTTP_PORT_OFFSET + node}",
                "--join",
                self.get_addresses(*NODES),
                *self.options,
            ]
            with (self.root / f"log-{node}").open("a") as log:
                self.processes[node] = subprocess.Popen(
                    command,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=os.environ
                    | get_join_environment(self.cluster_id, self.get_data_directory(node))
                    | {"TANDEM_JAVA_OPTS": "-XX:MaxRAM=500m -XX:TieredStopAtLevel=1"},
                )

    def form_cluster(self, partition_count):
        self.start_nodes(*(node for node in NODES if node not in self.processes))
        self.cluster_id = initialize_cluster(
            partial(self.run_command, 0), len(NODES), "--partitions", str(partition_count)
        )
        assert self.wait_until_healthy(0), "the new cluster is not healthy"
        ids_by_address = {node["address"]: node["id"] for node in self.get_status(0)["nodes"]}
        self.node_ids = {node: ids_by_address[self.get_addresses(node)] for node in NODES}
        return self

    def list_leader_and_followers(self, stream):
        """Returns the node indexes, with the leader of the partition of `stream` first."""
        leader_id = self.get_status(0)["partitions"][self.get_partition(stream)]["leader"]
        return sorted(NODES, key=lambda node: self.node_ids[node] != leader_id)

    def get_partition(self, stream):
        return json.loads(self.call_http(0, f"/v1/explain?stream={stream}")[1])["partition"]

    def signal_nodes(self, signal_number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def stop_nodes(self, *nodes, signal_number=signal.SIGTERM):
        self.signal_nodes(signal_number, *nodes)
        for node in nodes:
            self.processes[node].wait()

    def kill_nodes(self, *nodes):
        self.stop_nodes(*nodes, signal_number=signal.SIGKILL)

    def power_off_nodes(self, *nodes):
        """Kills the processes and deletes their continuity files, as a reboot does."""
        self.kill_nodes(*nodes)
        for node in nodes:
            shutil.rmtree(self.get_continuity_directory(node))

    def copy_machine(self, source, target, includes_memory=True):
        """Copies the data directory and, if `includes_memory`, the continuity file. A running
        source is paused meanwhile.
        """
        running_nodes = [source] if source in self.processes else []
        self.signal_nodes(signal.SIGSTOP, *running_nodes)
        time.sleep(0.02)
        shutil.rmtree(self.get_data_directory(target), ignore_errors=True)
        subprocess.run(
            [
                "cp",
                "-a",
                "--sparse=always",
                self.get_data_directory(source),
                self.get_data_directory(target),
            ],
            check=True,
        )
        if includes_memory:
            shutil.rmtree(self.get_continuity_directory(target), ignore_errors=True)
            self.get_continuity_directory(target).mkdir()
            # The file name has a hash of the data directory's path, which a real machine snapshot
            # preserves.
            path_hash = uuid.UUID(
                bytes=hashlib.md5(bytes(self.get_data_directory(target))).digest(), version=3
            )
            for path in self.get_continuity_directory(source).iterdir():
                copy = shutil.copy2(
                    path,
                    self.get_continuity_directory(target)
                    / f"tandem-{path.name.split('-')[1]}-{path_hash}",
                )
                if "--same-inode" in sys.argv:
                    # A hypervisor preserves the inode number, with which the file's header ends.
                    with copy.open("r+b") as file:
                        file.seek(56)
                        file.write(copy.stat().st_ino.to_bytes(8, "big"))
        self.signal_nodes(signal.SIGCONT, *running_nodes)

    def flip_log_bit(self, node, data, mask=0b11):
        """Flips the bits of `mask` in the record `data` in the log of a stopped node, and returns
        the segment and the position in it. A recovery corrects one bit.
        """
        for segment in self.get_data_directory(node).glob("tandem/log/*.segment"):
            if (position := segment.read_bytes().find(data.encode())) >= 0:
                with segment.open("r+b") as file:
                    file.seek(position)
                    file.write(bytes([ord(data[0]) ^ mask]))
                return segment, position
        raise AssertionError(f"the log of node {node} lacks {data!r}")

    def run_command(self, node, *arguments, timeout=60):
        try:
            return subprocess.run(
                ["bin/tandem", *arguments],
                input="",
                capture_output=True,
                text=True,
                timeout=timeout,
                env=os.environ | {"TANDEM_SERVERS": self.get_addresses(node)},
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, 124, "", f"no exit after {timeout} s")

    def show_command(self, node, *arguments):
        result = self.run_command(node, *arguments)
        log_step(
            "tandem",
            *arguments,
            "-> exit",
            result.returncode,
            (result.stdout.strip() + " " + result.stderr.strip()[-300:])[:900],
        )
        return result

    def open_http(self, node, timeout):
        return http.client.HTTPConnection(
            self.get_host(node), BASE_PORT + HTTP_PORT_OFFSET + node, timeout=timeout
        )

    def call_http(self, node, path, body=None, headers=None, timeout=10):
        """Returns (status, body). The status is 0 if no complete response came."""
        connection = self.open_http(node, timeout)
        try:
            body = add_missing_keys(path, body)
            connection.request("GET" if body is None else "POST", path, body, headers or {})
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""
        finally:
            connection.close()

    def get_status(self, node):
        code, body = self.call_http(node, "/v1/status", timeout=4)
        return json.loads(body) if code == 200 else {}

    def get_event_count(self, node, event):
        prefix = f'tandem_events_total{{event="{event}"}} '
        return sum(
            int(float(line.removeprefix(prefix)))
            for line in self.call_http(node, "/metrics")[1].splitlines()
            if line.startswith(prefix)
        )

    def wait_until_healthy(self, node, seconds=60):
        return wait_until(lambda: self.get_status(node).get("healthy"), seconds)

    def wait_until_ready(self, *nodes):
        for node in nodes:
            assert wait_until(lambda node=node: self.call_http(node, "/ready")[0] == 200, 60), (
                f"node {node} is not ready"
            )

    def commit_records(self, node, tag, count, streams, seconds=15):
        """Commits `count` records, one per transaction. Returns the acknowledged ones as {(stream,
        offset): data}.
        """
        appends = [
            {"stream": streams[index % len(streams)], "data": f"{tag}-{index}."}
            for index in range(count)
        ]
        code, body = self.call_http(
            node,
            f"/v1/commit?timeout_ms={seconds * 1000}",
            "\n".join(json.dumps({"appends": [append]}) for append in appends),
            {"Content-Type": "application/x-ndjson"},
            timeout=seconds + 5,
        )
        results = map(json.loads, body.splitlines()) if code == 200 else []
        return {
            (append["stream"], result["offsets"][0]): append["data"]
            for append, result in zip(appends, results, strict=False)
            if result.get("status") == "committed"
        }

    def write_on_leader_only(self, leader, followers, stream, tags):
        """Pauses the followers, and sends one commit per tag to the leader, 60 ms apart. None is
        acknowledged.
        """
        self.signal_nodes(signal.SIGSTOP, *followers)
        for tag in tags:
            threading.Thread(
                target=self.commit_records, args=(leader, tag, 1, [stream], 2), daemon=True
            ).start()
            time.sleep(0.06)
        time.sleep(0.1)

    def read_records(self, node, streams, seconds=15):
        """Returns {(stream, offset): data} of one snapshot, or None if no read succeeded within
        `seconds`.
        """

        def try_read():
            code, body = self.call_http(
                node, "/v1/read", json.dumps({"streams": streams}), timeout=3
            )
            lines = list(map(json.loads, body.splitlines()))
            return (
                code == 200
                and not any("error" in line for line in lines)
                and [{(line["stream"], line["offset"]): line.get("data") for line in lines}]
            )

        return (wait_until(try_read, seconds) or [None])[0]

    def read_event_stream(self, node, stream, last_event_id=None, idle_seconds=2):
        """Returns the non-empty lines of a server-sent event stream, until it is idle or ends."""
        connection, lines = self.open_http(node, idle_seconds), []
        try:
            connection.request(
                "GET",
                f"/v1/follow?stream={stream}&from=earliest",
                headers={"Last-Event-ID": last_event_id} if last_event_id else {},
            )
            for line in connection.getresponse():
                lines.append(line.decode().strip())
        except OSError:
            pass
        finally:
            connection.close()
        return [line for line in lines if line]

    def close(self):
        self.kill_nodes(*self.processes)
        shutil.rmtree(self.memory_root, ignore_errors=True)
        if os.environ.get("TEST_KEEP"):
            print("kept", self.root)
        else:
            shutil.rmtree(self.root, ignore_errors=True)


class NamespacedCluster(Cluster):
    """Runs each of up to four nodes in its own network namespace. Needs root, unshare, nsenter, ip
    and nft.
    """

    def __init__(self, options=()):
        if not os.environ.get("IN_TEST_NAMESPACE"):
            os.execvpe(
                "unshare",
                ["unshare", "--net", sys.executable, *sys.argv],
                os.environ | {"IN_TEST_NAMESPACE": "1"},
            )
        self.holders = [subprocess.Popen(["unshare", "--net", "sleep", "600"]) for _ in range(4)]
        super().__init__(["--insecure", *options])
        self.run_shell(
            None,
            "ip link set lo up; ip link add name br0 address 02:00:00:00:00:64 type bridge; "
            "ip addr add 10.77.0.100/24 dev br0; ip link set br0 up",
        )
        for node, holder in enumerate(self.holders):
            assert wait_until(
                lambda holder=holder: (
                    os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net")
                ),
                10,
            )
            self.run_shell(
                None,
                f"ip link add name v{node} type veth peer name eth0 netns {holder.pid}; ip "
                f"link set dev v{node} master br0 up",
            )
            self.run_shell(
                node,
                f"ip link set lo up; ip addr add {self.get_host(node)}/24 dev eth0; ip "
                f"link set eth0 up",
            )

    def get_host(self, node):
        return f"10.77.0.{node + 1}"

    def get_command_prefix(self, node):
        return [] if node is None else ["nsenter", "-t", str(self.holders[node].pid), "-n"]

    def run_shell(self, node, command, stdin=None):
        subprocess.run(
            [*self.get_command_prefix(node), "sh", "-ec", command],
            input=stdin,
            text=True,
            check=True,
        )

    def partition_network(self, side):
        """Drops all packets between the nodes of `side` and the other nodes. An empty `side` heals
        the network.
        """
        for target in range(4):
            rules = "".join(
                f"ip saddr {self.get_host(source)} drop\n"
                for source in range(4)
                if (source in side) != (target in side)
            )
            self.run_shell(
                target,
                "nft -f -",
                "flush ruleset\ntable ip test {\nchain input {\ntype filter hook input priority 0\n"
                + rules
                + "}\n}\n",
            )

    def close(self):
        super().close()
        for holder in self.holders:
            holder.kill()
            holder.wait()


def run_scenario(scenario):
    run_and_exit(scenario, Cluster.instances)
