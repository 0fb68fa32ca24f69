"""Installs the chart, and tests rollouts, a replaced volume, scaling and a backup under load."""

import asyncio
import itertools
import json
import secrets
import shutil
import subprocess
import sys
import time
from pathlib import Path

import yaml
from pods import LAUNCHER_DIRECTORY, Manifest, Pod

from tandemlog import Client, Transaction, connect

CHART_DIRECTORY = Path(__file__).resolve().parents[1] / "helm/tandem"
NODE_DOMAIN = "tandem-nodes.default.svc"
SERVICE_NAME = "tandem.default.svc"
MAX_COMMIT_SECONDS = 1.0
COMMIT_INTERVAL_SECONDS = 0.005
STREAM_COUNT = 50


async def run_tandem(*arguments: str | Path) -> str:
    command = [LAUNCHER_DIRECTORY / "tandem", *arguments]
    return await asyncio.to_thread(subprocess.check_output, command, text=True)


def render_chart(helm_options: list[str]) -> dict[str, Manifest]:
    """Returns the manifests by kind."""
    values = (
        "image.repository=tandem,backup.target=/backup/tandem,backup.claimName=backup,"
        "javaOptions=-XX:MaxRAM=2g -XX:ActiveProcessorCount=2"
    )
    command = ["helm", "template", "tandem", CHART_DIRECTORY, "--set", values, *helm_options]
    manifests = yaml.safe_load_all(subprocess.check_output(command))
    return {manifest["kind"]: manifest for manifest in manifests if manifest}


class Release:
    """Does the work of the StatefulSet controller and of the cluster's DNS."""

    def __init__(self, directory: Path, helm_options: list[str], tasks: asyncio.TaskGroup) -> None:
        self.directory = directory
        self.manifests = render_chart(helm_options)
        self.pods: dict[int, Pod] = {}
        self._tasks = tasks
        scripts = self.manifests["ConfigMap"]
        self._files_by_source = {scripts["metadata"]["name"]: scripts["data"]}

    async def create_secret(self) -> None:
        names = ["node", SERVICE_NAME, *(f"tandem-{index}.{NODE_DOMAIN}" for index in range(4))]
        await run_tandem("tls", "create", "--dir", self.directory, ",".join(names))
        (self.directory / "secret").write_text(secrets.token_hex(32))
        self._files_by_source["tandem"] = {
            name: (self.directory / name).read_text()
            for name in ("secret", "ca.pem", "node.pem", "node-key.pem")
        }

    def create_pod(self, name: str, owner: Manifest) -> Pod:
        return Pod(name, owner["spec"]["template"]["spec"], self.directory, self._files_by_source)

    def start_node(self, ordinal: int) -> Pod:
        pod = self.create_pod(f"tandem-{ordinal}", self.manifests["StatefulSet"])
        self.pods[ordinal] = pod
        self._write_hosts()
        self._tasks.create_task(pod.run_with_restarts())
        return pod

    async def stop_node(self, ordinal: int) -> Pod:
        await self.pods[ordinal].terminate_container()
        pod = self.pods.pop(ordinal)
        self._write_hosts()
        return pod

    async def wait_until_ready(self) -> None:
        for pod in self.pods.values():
            await pod.wait_for_probe("readinessProbe")
            assert await pod.check_probe("livenessProbe"), f"pod {pod.name} is not live"

    def list_client_options(self) -> list[str]:
        return [
            f"--servers={SERVICE_NAME}:7400",
            f"--secret-file={self.directory / 'secret'}",
            f"--tls-ca={self.directory / 'ca.pem'}",
        ]

    async def assert_healthy(self) -> None:
        async with asyncio.timeout(120):
            while True:
                try:
                    output = await run_tandem("status", "--json", *self.list_client_options())
                except subprocess.CalledProcessError as error:
                    output = error.output
                status = json.loads(output)
                up_count = sum(node["state"] == "up" for node in status["nodes"])
                if status["healthy"] and up_count == len(self.pods):
                    return
                await asyncio.sleep(1)

    def _write_hosts(self) -> None:
        lines = [
            f"{pod.ip_address} {pod.name}.{NODE_DOMAIN} {SERVICE_NAME}\n"
            for pod in self.pods.values()
        ]
        (self.directory / "hosts").write_text("127.0.0.1 localhost\n" + "".join(lines))


class Load:
    """Commits at a fixed rate, whether or not earlier commits have finished."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._latencies: list[float] = []
        self._sent_count = 0
        self.is_stopped = False

    async def send_commits(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while not self.is_stopped:
                tasks.create_task(self._commit_record(self._sent_count))
                self._sent_count += 1
                await asyncio.sleep(COMMIT_INTERVAL_SECONDS)

    def take_max_latency(self, phase: str) -> float:
        latencies, self._latencies = self._latencies, []
        assert latencies, f"no commit finished during {phase}"
        print(f"{phase}: {len(latencies)} commits, the slowest took {max(latencies):.3f} s")
        return max(latencies)

    async def assert_records(self) -> None:
        for prefix, index in itertools.product(("sent", "inbox"), range(STREAM_COUNT)):
            stream = f"{prefix}/{index}"
            with self._client.follow(stream, 0) as records:
                for number in range(index, self._sent_count, STREAM_COUNT):
                    text = (await asyncio.wait_for(anext(records), 30)).text
                    assert text == str(number), f"{stream} has {text}, expected {number}"
        print(f"all {self._sent_count} transactions are in both of their streams, in order")

    async def _commit_record(self, number: int) -> None:
        index, text = number % STREAM_COUNT, str(number)
        start_time = time.monotonic()
        await self._client.commit(
            Transaction().append(f"sent/{index}", text).append(f"inbox/{index}", text)
        )
        self._latencies.append(time.monotonic() - start_time)


async def install_release(release: Release) -> None:
    await release.create_secret()
    for ordinal in range(release.manifests["StatefulSet"]["spec"]["replicas"]):
        pod = release.start_node(ordinal)
        await pod.wait_for_probe("startupProbe")
        assert not await pod.check_probe("readinessProbe"), f"pod {pod.name} is ready before init"
    await run_tandem("cluster", "init", "--expected-nodes", "3", *release.list_client_options())
    await release.wait_until_ready()
    restart_counts = [pod.restart_count for pod in release.pods.values()]
    assert not any(restart_counts), f"the founders' restart counts are {restart_counts}"


async def roll_pods(release: Release) -> None:
    for ordinal in sorted(release.pods, reverse=True):
        await release.stop_node(ordinal)
        await release.start_node(ordinal).wait_for_probe("readinessProbe")


async def replace_volume(release: Release) -> None:
    shutil.rmtree((await release.stop_node(0)).get_volume_directory("data"))
    await release.start_node(0).wait_for_probe("readinessProbe")


async def add_node(release: Release) -> None:
    await release.start_node(len(release.pods)).wait_for_probe("readinessProbe")


async def create_backup(release: Release) -> None:
    pod = release.create_pod("backup", release.manifests["CronJob"]["spec"]["jobTemplate"])
    await pod.run_job()
    await run_tandem("backup", "verify", pod.get_volume_directory("backup") / "tandem")


async def main(directory: Path, helm_options: list[str]) -> None:
    async with asyncio.TaskGroup() as tasks:
        release = Release(directory, helm_options, tasks)
        await install_release(release)
        secret = (directory / "secret").read_text()
        async with connect(
            f"{SERVICE_NAME}:7400", tls=directory / "ca.pem", credential=secret
        ) as client:
            load = Load(client)
            load_task = tasks.create_task(load.send_commits())
            try:
                await asyncio.sleep(10)
                load.take_max_latency("warm-up")
                max_latency = 0.0
                # The second rollout starts as soon as the replaced volume's probe passes.
                for run_phase in (roll_pods, replace_volume, roll_pods, add_node, create_backup):
                    await run_phase(release)
                    max_latency = max(max_latency, load.take_max_latency(run_phase.__name__))
                await release.assert_healthy()
                await asyncio.sleep(1)
            finally:
                load.is_stopped = True
            await load_task
            max_latency = max(max_latency, load.take_max_latency("end"))
            await load.assert_records()
        await asyncio.gather(*map(release.stop_node, list(release.pods)))
    assert max_latency <= MAX_COMMIT_SECONDS, f"a commit took {max_latency:.3f} s"
    print("the chart's commands and probes work")


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]), sys.argv[2:]))
