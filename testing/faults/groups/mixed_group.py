"""A group of a Java, a Python and a TypeScript host answers every input once, through all faults.

Under a steady load, the data directories are restored. One partition then has no majority for three
minutes, during which each host is killed, paused and closed, and one input kills its hosts. A
backlog of ten times a host's budget for inputs follows. Only that input may become a dead letter.
"""

import asyncio
import itertools
import os
import random
import shutil
import signal
import subprocess
import time
from collections import Counter

from group_rig import (
    Cluster,
    Host,
    choose_outage,
    log_step,
    read_dead_letters,
    run_scenario,
    send_inputs,
    tandemlog,
    wait_for,
)

from cluster_identity import set_cluster  # isort: skip

LANGUAGES = "java", "python", "typescript"
NODES = range(5)
OUTAGE_SECONDS = 180
BACKLOG_INPUT_COUNT, BACKLOG_INPUT_BYTES = 672, 500_000


class Run:
    def __init__(self, cluster, client, context_stream):
        self.cluster, self.client = cluster, client
        self.hosts = [Host(cluster, language, java_heap="256m", batch=4) for language in LANGUAGES]
        self.read_command = "read " + context_stream.removeprefix("context-")
        # Replies go to this stream, which tells an input from a lost one with its offset.
        self.reply_stream = "out/copied"

    async def restart_hosts(self):
        while True:
            await asyncio.sleep(0.5)
            for index, host in enumerate(self.hosts):
                if not host.is_running():
                    log_step(f"the {host.language} host has exited with {host.process.returncode}")
                    self.hosts[index] = Host(self.cluster, host.language, java_heap="256m", batch=4)

    async def send_load(self):
        generator = random.Random(1)
        commands = ["ok"] * 12 + ["sleep 200"] * 6 + ["sleep 5000", self.read_command]
        while True:
            await asyncio.sleep(0.1)
            transaction = tandemlog.Transaction(sender=self.reply_stream, ordered=False)
            transaction.append(f"inbox/{generator.randrange(200)}", generator.choice(commands))
            # The check takes the inputs from the log, so a commit may have any outcome.
            self.client.commit(transaction, timeout=5).add_done_callback(asyncio.Future.exception)

    def copy_directories(self, source, target):
        self.cluster.kill_nodes(*NODES, signal_number=signal.SIGTERM)
        for node in NODES:
            paths = [self.cluster.root / f"{name}-{node}" for name in (source, target)]
            shutil.rmtree(paths[1], ignore_errors=True)
            subprocess.run(["cp", "-a", "--sparse=always", *paths], check=True)
        if target == "data":
            directories = [self.cluster.root / f"data-{node}" for node in NODES]
            set_cluster(directories, self.cluster.cluster_id)
        self.cluster.start_nodes(*NODES)
        assert self.cluster.wait_healthy(seconds=120), "the cluster is not healthy"

    async def restore_cluster(self):
        for source, target, stream in ("data", "copy", "out/lost"), ("copy", "data", "out/new"):
            await asyncio.sleep(8)
            log_step(f"copying the directories from {source} to {target}")
            self.reply_stream = stream
            await asyncio.to_thread(self.copy_directories, source, target)

    async def disturb_hosts(self):
        signal_numbers = signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM
        for signal_number, index in itertools.product(signal_numbers, range(len(LANGUAGES))):
            process = self.hosts[index].process
            process.send_signal(signal_number)
            await asyncio.sleep(5)
            process.send_signal(signal.SIGCONT)

    async def send_backlog(self):
        data = b"sleep 500 " + os.urandom(BACKLOG_INPUT_BYTES)
        inputs = [(f"inbox/large-{i}", data, "out/large") for i in range(BACKLOG_INPUT_COUNT)]
        for host in self.hosts:
            host.process.send_signal(signal.SIGSTOP)
        await send_inputs(self.client, inputs)
        for host in self.hosts:
            host.process.send_signal(signal.SIGCONT)

    async def is_consumed(self):
        return not any(lag.lag for lag in await self.client.list_lags("inbox/", "hosts"))

    async def count_outcomes(self):
        """Returns the inputs and the replies, each as (reply stream, "INBOX OFFSET")."""
        inputs, replies = Counter(), Counter()
        async for record in self.client.read_prefix("inbox/"):
            inputs[record.sender, f"{record.stream} {record.offset}"] += 1
        async for record in self.client.read_prefix("out/"):
            replies[record.stream, record.headers["input"]] += 1
        return inputs, replies


async def run_case():
    cluster = Cluster(5).form_cluster(10)
    nodes, blocked_partition, available_partition = choose_outage(cluster)
    [context_stream] = cluster.find_names("context", blocked_partition)
    [fatal_inbox] = cluster.find_names("inbox/fatal", available_partition)
    async with tandemlog.connect(cluster.get_addresses(), commit_timeout=120) as client:
        await client.commit(tandemlog.Transaction().append(context_stream, "instructions"))
        run = Run(cluster, client, context_stream)
        for host in run.hosts:
            await host.wait_joined()
        restarts = asyncio.create_task(run.restart_hosts())
        load = asyncio.create_task(run.send_load())
        await run.restore_cluster()
        await asyncio.sleep(5)

        log_step(f"killing the nodes {nodes}")
        [run.reply_stream] = cluster.find_names("out/outage", available_partition)
        cluster.kill_nodes(*nodes)
        outage_end = time.monotonic() + OUTAGE_SECONDS
        await run.disturb_hosts()
        await send_inputs(client, [(fatal_inbox, "exit 100", run.reply_stream)])
        await asyncio.sleep(outage_end - time.monotonic())
        cluster.start_nodes(*nodes)
        await asyncio.to_thread(cluster.wait_healthy)

        log_step("sending the backlog")
        load.cancel()
        await run.send_backlog()
        await wait_for(run.is_consumed, 120, 2)
        restarts.cancel()
        inputs, replies = await run.count_outcomes()
        dead_letters = await read_dead_letters(client)
    del inputs[run.reply_stream, f"{fatal_inbox} 0"]
    missing, unexpected = list(inputs - replies), list(replies - inputs)
    return missing or unexpected or list(dead_letters) != [f"{fatal_inbox} 0"], (
        f"{len(inputs)} healthy inputs; {len(missing)} without a reply {missing[:3]};"
        f" {len(unexpected)} unexpected replies {unexpected[:3]}; dead letters {dead_letters}"
    )


run_scenario(run_case)
