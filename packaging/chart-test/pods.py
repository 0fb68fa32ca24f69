"""Runs the pods of rendered manifests as processes, each on its own loopback address."""

import asyncio
import contextlib
import itertools
import os
import re
import signal
import ssl
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

Manifest = dict[str, Any]
LAUNCHER_DIRECTORY = Path(__file__).resolve().parents[2] / "bin"
# As the kubelet does, a probe verifies no certificate.
PROBE_OPENER = urllib.request.build_opener(
    urllib.request.ProxyHandler({}),
    urllib.request.HTTPSHandler(context=ssl._create_unverified_context()),
)
POD_NUMBERS = itertools.count(2)


class Pod:
    """`files_by_source` has the files of each Secret and ConfigMap, by its name."""

    def __init__(
        self,
        name: str,
        spec: Manifest,
        directory: Path,
        files_by_source: dict[str, dict[str, str]],
    ) -> None:
        number = next(POD_NUMBERS)
        self.name = name
        self.spec = spec
        self.ip_address = f"127.0.1.{number}"
        self.restart_count = 0
        self._root_directory = directory
        self._directory = directory / f"pod-{number}-{name}"
        self._process: asyncio.subprocess.Process | None = None
        self._is_terminating = False
        self._directory.mkdir()
        for volume in spec["volumes"]:
            volume_directory = self.get_volume_directory(volume["name"])
            volume_directory.mkdir(parents=True, exist_ok=True)
            if secret := volume.get("secret"):
                for item in secret["items"]:
                    text = files_by_source[secret["secretName"]][item["key"]]
                    (volume_directory / item["path"]).write_text(text)
                    (volume_directory / item["path"]).chmod(secret["defaultMode"])
            elif volume.get("emptyDir") == {"medium": "Memory"}:
                subprocess.run(["mount", "-t", "tmpfs", "tmpfs", volume_directory], check=True)
            elif config_map := volume.get("configMap"):
                for file_name, text in files_by_source[config_map["name"]].items():
                    (volume_directory / file_name).write_text(text)

    def get_volume_directory(self, volume_name: str) -> Path:
        """A claim outlasts the pod. A name that `spec` lacks is that of a claim template."""
        volume = next((item for item in self.spec["volumes"] if item["name"] == volume_name), None)
        if volume is None:
            return self._root_directory / "claims" / f"{volume_name}-{self.name}"
        if claim := volume.get("persistentVolumeClaim"):
            return self._root_directory / "claims" / claim["claimName"]
        return self._directory / volume_name

    async def run_container(self, container: Manifest) -> int:
        """Replaces mount paths and the wildcard address in all values. Returns the exit code."""
        directories = {
            mount["mountPath"]: self.get_volume_directory(mount["name"])
            for mount in container["volumeMounts"]
        }

        def translate_value(value: str) -> str:
            for mount_path, directory in directories.items():
                if Path(value).is_relative_to(mount_path):
                    return str(directory / Path(value).relative_to(mount_path))
            value = re.sub(r"\$\((\w+)\)", lambda match: environment[match[1]], value)
            return value.replace("0.0.0.0", self.ip_address)

        environment = {"PATH": f"{LAUNCHER_DIRECTORY}:{os.environ['PATH']}"}
        environment["JAVA_HOME"] = os.environ.get("JAVA_HOME", "")
        for variable in container["env"]:
            if "value" in variable:
                environment[variable["name"]] = translate_value(variable["value"])
            else:
                field_path = variable["valueFrom"]["fieldRef"]["fieldPath"]
                environment[variable["name"]] = self.name if field_path == "metadata.name" else ""
        with (self._directory / "log").open("a") as log_file:
            self._process = process = await asyncio.create_subprocess_exec(
                *map(translate_value, container["command"]),
                env=environment,
                stdin=asyncio.subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )
        try:
            return await process.wait()
        finally:
            # The other processes of a container end with its first one.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)

    async def run_job(self) -> None:
        for container in self.spec.get("initContainers", []) + self.spec["containers"]:
            exit_code = await self.run_container(container)
            print(f"{self.name}: {(self._directory / 'log').read_text().splitlines()[-1]}")
            assert exit_code == 0, f"container {container['name']} exited with {exit_code}"

    async def run_with_restarts(self) -> None:
        while True:
            exit_code = await self.run_container(self.spec["containers"][0])
            if self._is_terminating:
                return
            assert exit_code == 0, f"pod {self.name} exited with {exit_code}"
            self.restart_count += 1

    async def terminate_container(self) -> None:
        """Omits the preStop hook, whose delay would hide a readiness probe that passes early."""
        assert self._process is not None
        self._is_terminating = True
        async with asyncio.timeout(self.spec["terminationGracePeriodSeconds"]):
            self._process.terminate()
            await self._process.wait()

    async def check_probe(self, probe_name: str) -> bool:
        container = self.spec["containers"][0]
        probe = container[probe_name]
        request = probe["httpGet"]
        ports = {port["name"]: port["containerPort"] for port in container["ports"]}
        authority = f"{self.ip_address}:{ports[request['port']]}"
        url = f"{request['scheme'].lower()}://{authority}{request['path']}"
        try:
            (await asyncio.to_thread(PROBE_OPENER.open, url, None, probe["timeoutSeconds"])).close()
        except OSError:
            return False
        return True

    async def wait_for_probe(self, probe_name: str) -> None:
        """Polls faster than `periodSeconds`, so that a rollout continues at the earliest moment."""
        async with asyncio.timeout(180):
            while not await self.check_probe(probe_name):
                await asyncio.sleep(0.1)
