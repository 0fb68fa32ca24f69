"""Runs the hosts host.py, Host.java and host.mjs against a cluster of the rig loopback.py."""

import asyncio
import glob
import itertools
import json
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, "testing/faults/rigs")
from loopback import (  # noqa: F401
    FIRST_PORT,
    IS_CONTROL,
    Cluster,
    get_option,
    get_partition,
    run_scenario,
)
from rigs.common import log_step  # noqa: F401

import tandemlog

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
MEMBERS = "consumer-groups/hosts/members/inbox/"
DEAD_LETTERS = "consumer-groups/hosts/dead-letters"


def get_java_tool(name):
    java_home = os.environ.get("JAVA_HOME")
    return f"{java_home}/bin/{name}" if java_home else name


def get_host_command(cluster, language, java_heap):
    if language == "python":
        return [sys.executable, str(SCRIPT_DIRECTORY / "host.py")]
    if language == "typescript":
        if not Path("clients/typescript/dist/src/node.js").exists():
            subprocess.run(["bin/build-typescript"], check=True)
        return ["node", str(SCRIPT_DIRECTORY / "host.mjs")]
    jars = max(glob.glob(".build/*/lib"), key=os.path.getmtime) + "/*"
    classes = cluster.root / "classes"
    if not classes.exists():
        source = SCRIPT_DIRECTORY / "Host.java"
        command = [get_java_tool("javac"), "-proc:none", "-cp", jars, "-d", classes, source]
        subprocess.run(command, check=True)
    return [get_java_tool("java"), f"-Xmx{java_heap}", "-cp", f"{jars}:{classes}", "Host"]


class Host:
    """One host process of the group "hosts". `run_scenario` kills it at the end."""

    count = 0

    def __init__(
        self, cluster, language, prefix="inbox/", group="hosts", java_heap="1g", **options
    ):
        Host.count += 1
        self.language = language
        self.output_path = cluster.root / f"host-{Host.count}.out"
        self.log_path = cluster.root / f"host-{Host.count}.log"
        servers = options.pop("servers", None) or cluster.get_addresses()
        command = options.pop("command", None) or get_host_command(cluster, language, java_heap)
        arguments = [
            servers,
            prefix,
            group,
            *(f"{name}={value}" for name, value in options.items()),
        ]
        with self.output_path.open("a") as output, self.log_path.open("a") as log:
            self.process = subprocess.Popen([*command, *arguments], stdout=output, stderr=log)
        Cluster.instances.insert(0, self)

    def is_running(self):
        return self.process.poll() is None

    def list_runs(self):
        lines = self.output_path.read_text().splitlines()
        return [line.removeprefix("run ") for line in lines if line.startswith("run ")]

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    async def wait_joined(self):
        has_joined = await wait_for(lambda: "joined\n" in self.output_path.read_text(), 40)
        assert has_joined, f"the host has not joined: {self.read_log()[-2000:]}"
        return self

    def close(self):
        self.process.kill()
        self.process.wait()


async def wait_for(predicate, timeout_seconds, interval=0.1):
    """Returns the first true result of `predicate`, which may be async, or else its last result."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        value = predicate()
        value = await value if asyncio.iscoroutine(value) else value
        if value or time.monotonic() > deadline:
            return value
        await asyncio.sleep(interval)


async def send_inputs(client, inputs):
    """Commits each (inbox, data, reply stream) in a transaction of its own."""
    futures = []
    for inbox, data, reply_stream in inputs:
        await client.wait_writable()
        transaction = tandemlog.Transaction(sender=reply_stream, ordered=False)
        futures.append(client.commit(transaction.append(inbox, data)))
    return await asyncio.gather(*futures)


async def count_records(client, prefix):
    return sum([stream.next_offset async for stream in client.list_streams(prefix)])


async def read_dead_letters(client):
    """Returns the error of each dead letter, by "STREAM OFFSET"."""
    return {
        "{dead-letter-stream} {dead-letter-offset}".format_map(letter.headers): letter.headers[
            "dead-letter-error"
        ]
        async for letter in client.read(DEAD_LETTERS)
    }


def choose_outage(cluster):
    """Returns two nodes, a partition that needs one of them, and a partition that does not."""
    status = json.loads(cluster.run_command("status", "--json", "--partitions").stdout)
    indexes = {
        node["id"]: int(node["address"].split(":")[1]) - FIRST_PORT for node in status["nodes"]
    }
    replicas = {
        partition["id"]: {indexes[node_id] for node_id in partition["replicas"]}
        for partition in status["partitions"]
    }
    needed = [get_partition(name, cluster.partition_count) for name in (MEMBERS, DEAD_LETTERS)]
    for pair in map(set, itertools.combinations(range(5), 2)):
        lost = [
            partition for partition in range(cluster.partition_count) if pair <= replicas[partition]
        ]
        if lost and not set(lost) & set(needed):
            return pair, lost[0], needed[0]
    raise AssertionError(f"no pair of nodes fits the replicas {replicas}")
