"""A backlog of large inputs must not exhaust the heap of a consumer group's Java host.

--inboxes inboxes each have one input of --size bytes. A host with a heap of --heap and the default
delivery budget of 32 MiB limits its handler to four inputs at a time, and is restarted whenever it
exits. With --control the same inputs are in eight inboxes.
"""

import asyncio
import glob
import os
import subprocess
import time
from pathlib import Path

from lead_rig import IS_CONTROL, Cluster, get_option, log_step, run_scenario

import tandemlog
from tandemlog import Transaction

INPUT_COUNT, SIZE = get_option("--inboxes", 800), get_option("--size", 500_000)
HEAP, SECONDS = get_option("--heap", "256m"), get_option("--seconds", 120)
DEAD_LETTERS = "consumer-groups/hosts/dead-letters"


def get_java_tool(name):
    return f"{os.environ['JAVA_HOME']}/bin/{name}" if "JAVA_HOME" in os.environ else name


class Host:
    def __init__(self, cluster):
        jars = max(glob.glob(".build/*/lib"), key=os.path.getmtime) + "/*"
        source = Path(__file__).with_name("LimitedHost.java")
        subprocess.run(
            [get_java_tool("javac"), "-proc:none", "-cp", jars, "-d", cluster.root, source],
            check=True,
        )
        self.command = [get_java_tool("java"), f"-Xmx{HEAP}", "-XX:+ExitOnOutOfMemoryError"]
        self.command += ["-cp", f"{jars}:{cluster.root}", "LimitedHost", cluster.get_addresses()]
        self.path = cluster.root / "host.log"
        self.start()
        Cluster.instances.insert(0, self)

    def start(self):
        with self.path.open("a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def close(self):
        self.process.kill()
        self.process.wait()


async def scenario():
    cluster = Cluster(1).form_cluster(4)
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for index in range(INPUT_COUNT):
            inbox = f"inbox/{index % 8 if IS_CONTROL else index}"
            await client.commit(Transaction().append(inbox, os.urandom(SIZE)))
            await asyncio.sleep(SIZE / 50e6)
        host, exit_count, deadline = Host(cluster), 0, time.monotonic() + SECONDS
        while time.monotonic() < deadline:
            await asyncio.sleep(0.5)
            states = await client.stat_many(["replies", DEAD_LETTERS])
            reply_count, letter_count = (
                states["replies"].next_offset,
                states[DEAD_LETTERS].next_offset,
            )
            if reply_count + letter_count >= INPUT_COUNT:
                break
            if host.process.poll() is not None:
                exit_count += 1
                log_step(
                    f"exit code {host.process.returncode}: {reply_count} replies,"
                    f" {letter_count} dead letters"
                )
                host.start()
        follow = client.read(DEAD_LETTERS, limit_per_stream=1)
        errors = [letter.headers["dead-letter-error"] async for letter in follow]
    memory_error_count = host.path.read_text().count("OutOfMemoryError")
    assert exit_count == 0 or memory_error_count, host.path.read_text()[-2000:]
    return exit_count > 0 or letter_count > 0, (
        f"the host exited {exit_count} times with OutOfMemoryError; {INPUT_COUNT} healthy"
        f" inputs had"
        f" {reply_count} replies and {letter_count} dead letters {errors or ''}"
    )


run_scenario(scenario)
