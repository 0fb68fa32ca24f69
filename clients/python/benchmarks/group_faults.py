"""Checks that a consumer group answers each input once while hosts and a node fail.

It starts three nodes and one example host for each of --hosts. Under load it kills a host, pauses
another, kills a node, and sends a poison input. It exits with 1 if any input has no reply, two
replies or a reply out of order.

A host in another language needs only an entry in HOST_COMMANDS. The command gets SERVERS PREFIX,
prints a line once it has joined the group "hosts", and replies as examples/agent_host.py does.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import signal
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from local_cluster import LocalCluster
from tandemlog import Client, Transaction, connect

PROJECT_DIRECTORY = Path(__file__).resolve().parents[3]


def create_java_command(main_class: str, class_directory: str = "") -> list[str]:
    """Returns a command for PROJECT_DIRECTORY, with the build's jars on the class path."""
    script = (
        'source bin/find-jdk.sh && source bin/build.sh && exec "$JAVA_HOME/bin/java"'
        ' --enable-native-access=ALL-UNNAMED -cp "$(build_project "$PWD")/lib/*${0:+:$0}" "$@"'
    )
    return ["bash", "-c", script, class_directory, main_class]


HOST_COMMANDS = {
    "python": [sys.executable, "clients/python/examples/agent_host.py"],
    "java": create_java_command("io.tandemlog.examples.AgentHost"),
    # bin/build-typescript compiles it.
    "typescript": ["node", "clients/typescript/dist/examples/agent-host.js"],
}
PREFIX = "agents/"
CALLERS = [f"callers/{index}" for index in range(16)]
DEAD_LETTER_STREAM = "consumer-groups/hosts/dead-letters"
# It takes 3 MB, and its reply in upper case exceeds the size limit of a record.
POISON = "\u0250" * 1_500_000
BATCH_INTERVAL_SECONDS = 0.02
DRAIN_TIMEOUT_SECONDS = 120


async def start_host(language: str, servers: str, prefix: str) -> asyncio.subprocess.Process:
    """Returns once the host has joined its group."""
    host = await asyncio.create_subprocess_exec(
        *HOST_COMMANDS[language],
        servers,
        prefix,
        cwd=PROJECT_DIRECTORY,
        env=os.environ | {"PYTHONPATH": str(PROJECT_DIRECTORY / "clients/python/src")},
        stdout=asyncio.subprocess.PIPE,
    )
    if not (host.stdout and await host.stdout.readline()):
        raise RuntimeError(f"the {language} host has exited before it joined")
    return host


class GroupRun:
    def __init__(self, nodes: LocalCluster, client: Client, agent_count: int) -> None:
        self._nodes = nodes
        self._client = client
        self._inboxes = [f"{PREFIX}{index}" for index in range(agent_count)]
        self._random = random.Random(1)
        self._hosts: list[asyncio.subprocess.Process] = []
        self._send_times: dict[str, float] = {}
        self._latencies: list[float] = []

    async def run_faults(
        self, languages: list[str], rate: float, step_seconds: float
    ) -> dict[str, object]:
        """Returns a report. `step_seconds` should exceed the hosts' timeout of 3 s."""
        try:
            hosts = await asyncio.gather(*map(self._start_host, languages))
            async with asyncio.TaskGroup() as tasks:
                timing = tasks.create_task(self._measure_replies())
                sending = tasks.create_task(self._send_inputs(rate))
                await self._inject_faults(hosts, languages[0], step_seconds)
                sending.cancel()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(DRAIN_TIMEOUT_SECONDS):
                        await self._wait_drained()
                timing.cancel()
            violations = await self._find_violations()
        finally:
            for host in self._hosts:
                if host.returncode is None:
                    host.kill()
                await host.wait()
        latencies = sorted(self._latencies) or [0.0]
        return {
            "hosts": languages,
            "agents": len(self._inboxes),
            "inputs": len(self._send_times),
            "median_reply_ms": round(1000 * latencies[len(latencies) // 2]),
            "slowest_reply_ms": round(1000 * latencies[-1]),
            "violations": [violation[:500] for violation in violations[:10]],
        }

    async def _start_host(self, language: str) -> asyncio.subprocess.Process:
        host = await start_host(language, ",".join(self._nodes.addresses), PREFIX)
        self._hosts.append(host)
        return host

    async def _inject_faults(
        self, hosts: list[asyncio.subprocess.Process], first_language: str, step_seconds: float
    ) -> None:
        await asyncio.sleep(step_seconds / 4)
        await self._client.commit(Transaction(sender=CALLERS[0]).append(self._inboxes[0], POISON))
        hosts[0].kill()
        await asyncio.sleep(step_seconds / 2)
        hosts[1].send_signal(signal.SIGSTOP)
        self._nodes.send_signal(self._nodes.addresses[0], signal.SIGKILL)
        await asyncio.sleep(step_seconds)
        hosts[1].send_signal(signal.SIGCONT)
        await asyncio.gather(
            asyncio.to_thread(self._nodes.start_nodes), self._start_host(first_language)
        )
        await asyncio.sleep(step_seconds / 4)

    async def _send_inputs(self, rate: float) -> None:
        """Visits every agent once, which creates its inbox, and then prefers a few."""
        start_time = time.monotonic()
        while True:
            await self._client.wait_writable()
            while (index := len(self._send_times)) < (time.monotonic() - start_time) * rate:
                is_new = index < len(self._inboxes)
                agent = index if is_new else int(len(self._inboxes) * self._random.random() ** 1.5)
                self._send_times[f"INPUT {index}"] = time.monotonic()
                transaction = Transaction(sender=CALLERS[agent % len(CALLERS)])
                self._client.commit(transaction.append(self._inboxes[agent], f"input {index}"))
            await asyncio.sleep(BATCH_INTERVAL_SECONDS)

    async def _measure_replies(self) -> None:
        with self._client.follow_many(CALLERS) as replies:
            async for reply in replies:
                self._latencies.append(time.monotonic() - self._send_times[reply.text])

    async def _wait_drained(self) -> None:
        while True:
            states = (await self._client.stat_many(self._inboxes)).values()
            if sum(state.cursors.get("hosts", 0) for state in states) > len(self._send_times):
                return
            await asyncio.sleep(0.2)

    async def _find_violations(self) -> list[str]:
        expected, actual = defaultdict(list), defaultdict(list)
        expected_letters = []
        async for record in self._client.read(self._inboxes):
            if record.text == POISON:
                expected_letters.append((record.stream, str(record.offset)))
            else:
                expected[record.stream].append((str(record.offset), record.text.upper()))
        async for reply in self._client.read(CALLERS):
            actual[reply.sender].append((reply.headers["in-reply-to"], reply.text))
        letters = [
            (letter.headers["dead-letter-stream"], letter.headers["dead-letter-offset"])
            async for letter in self._client.read(DEAD_LETTER_STREAM)
        ]
        violations = [
            f"{inbox} has replied {actual[inbox]}, expected {expected[inbox]}"
            for inbox in self._inboxes
            if actual[inbox] != expected[inbox]
        ]
        if (stored_count := sum(map(len, expected.values()))) != len(self._send_times):
            violations.append(f"{stored_count} inputs are stored, expected {len(self._send_times)}")
        if letters != expected_letters or len(letters) != 1:
            violations.append(f"the dead letters are {letters}, expected {expected_letters}")
        return violations


async def run_group(nodes: LocalCluster, options: argparse.Namespace) -> dict[str, object]:
    async with connect(nodes.addresses) as client:
        run = GroupRun(nodes, client, options.agents)
        return await run.run_faults(options.hosts, options.rate, options.step)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", nargs=3, choices=HOST_COMMANDS, required=True)
    parser.add_argument("--agents", type=int, default=2000)
    parser.add_argument("--rate", type=float, default=1000, help="inputs per second")
    parser.add_argument("--step", type=float, default=10, help="seconds of the pause")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, LocalCluster(Path(directory), 3) as nodes:
        report = asyncio.run(run_group(nodes, options))
    print(json.dumps(report))
    return 1 if report["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
