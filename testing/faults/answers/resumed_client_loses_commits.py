"""A client on a resumed machine must get no acknowledgement for an unwritten commit.

The unchanged Python client runs in QEMU, and the three nodes run on the host without any fault.
The machine is saved once, while its client is connected and idle.

  --case revert  The machine commits on, is killed, and is resumed from the snapshot.
  --case clone   A second machine is resumed from the snapshot, and both commit in turn.

--control creates a new client after the resume.
Needs qemu-system-x86_64 and cpio. GUEST_ROOT (default /) is where the Debian packages
linux-image-*-cloud-amd64 and busybox-static are installed or unpacked.
"""

import asyncio
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import sysconfig
from pathlib import Path

from rig import FIRST_PORT, IS_CONTROL, Cluster, get_option, run_scenario, wait_until

from tandemlog import Client

CASE, COMMIT_COUNT = get_option("--case", "revert"), 20
GUEST_ROOT = Path(os.environ.get("GUEST_ROOT", "/"))
KERNEL_MODULES = (
    "virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci failover"
    " net_failover virtio_net"
)
# QEMU's user network maps 10.0.2.2 to the host's loopback interface.
GUEST_PROGRAM = f"""
import asyncio, json, sys
from tandemlog import Client, Transaction

async def main():
    while True:
        command, *texts = (await asyncio.to_thread(sys.stdin.readline)).split()
        if command == "connect":
            client = Client("10.0.2.2:{FIRST_PORT}", pin_gateway=True)
        exchanges = [
            Transaction(idempotency_key=text).append("sender", text).append("receiver", text)
            for text in texts
        ]
        results = await asyncio.gather(*map(client.commit, exchanges), return_exceptions=True)
        print("RESULT", json.dumps(results, default=repr), flush=True)

print("RESULT []", flush=True)
asyncio.run(main())
"""


def build_initrd(directory, kernel_path):
    root, executable = directory / "guest", Path(sys.executable).resolve()
    library_directory = Path(sysconfig.get_path("stdlib"))
    for name in ("bin", "proc", "dev"):
        (root / name).mkdir(parents=True)
    ignore = shutil.ignore_patterns("site-packages", "test", "config-*", "idlelib", "ensurepip")
    shutil.copytree(library_directory, f"{root}{library_directory}", ignore=ignore)
    shutil.copytree("clients/python/src/tandemlog", root / "tandemlog")
    arguments = ["ldd", executable, *library_directory.glob("lib-dynload/*.so")]
    libraries = subprocess.run(arguments, capture_output=True, text=True).stdout
    for path in {executable, *re.findall(r"(/\S+) \(0x", libraries)}:
        target = Path(f"{root}{os.path.normpath(path)}")
        target.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, target)
    shutil.copy(GUEST_ROOT / "bin/busybox", root / "bin")
    module_directory = GUEST_ROOT / "lib/modules" / kernel_path.name.removeprefix("vmlinuz-")
    for module in KERNEL_MODULES.split():
        shutil.copy(next(module_directory.rglob(f"{module}.ko")), root)
    (root / "program.py").write_text(GUEST_PROGRAM)
    (root / "init").write_text(f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t proc proc /proc; mount -t devtmpfs devtmpfs /dev
for module in {KERNEL_MODULES}; do insmod /$module.ko; done
ip link set lo up; ip addr add 10.0.2.15/24 dev eth0; ip link set eth0 up
exec {executable} /program.py
""")
    (root / "init").chmod(0o755)
    subprocess.run("find . | cpio --quiet -o -H newc > ../initrd", shell=True, cwd=root, check=True)


class VirtualMachine:
    def __init__(self, cluster, name, kernel_path, *extra_arguments):
        monitor_path = f"{cluster.continuity_directory}/{name}"
        options = "-accel tcg -cpu max -m 600 -nodefaults -no-reboot -display none -serial stdio"
        options += (
            " -netdev user,id=network,ipv6=off -device virtio-net-pci,netdev=network,romfile="
        )
        arguments = ["qemu-system-x86_64", *options.split(), *extra_arguments]
        arguments += ["-kernel", kernel_path, "-initrd", cluster.root / "initrd"]
        arguments += ["-append", "console=ttyS0 quiet mitigations=off panic=-1"]
        arguments += ["-qmp", f"unix:{monitor_path},server=on,wait=off"]
        self.process = cluster.processes[name] = subprocess.Popen(
            arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        connection = socket.socket(socket.AF_UNIX)
        assert wait_until(lambda: connection.connect_ex(monitor_path) == 0, 10), "no QEMU monitor"
        self.monitor = connection.makefile("rw")
        self.call_monitor("qmp_capabilities")

    def call_monitor(self, command, **arguments):
        request = json.dumps({"execute": command, "arguments": arguments})
        print(request, file=self.monitor, flush=True)
        for line in self.monitor:
            reply = json.loads(line)
            assert "error" not in reply, reply
            if "return" in reply:
                return reply["return"]

    def resume_guest(self, expected_status):
        assert wait_until(
            lambda: self.call_monitor("query-status")["status"] == expected_status, 30
        )
        self.call_monitor("cont")

    def read_results(self):
        lines = []
        for line in self.process.stdout:
            if line.startswith("RESULT "):
                return json.loads(line.removeprefix("RESULT "))
            lines.append(line)
        raise AssertionError(f"the guest exited: {lines}")

    def run_command(self, command, *texts):
        print(command, *texts, file=self.process.stdin, flush=True)
        return dict(zip(texts, self.read_results(), strict=True))


async def run_test():
    cluster = Cluster().form_cluster(3)
    kernel_path = max(GUEST_ROOT.glob("boot/vmlinuz-*-cloud-amd64"))
    build_initrd(cluster.root, kernel_path)
    original = VirtualMachine(cluster, "original", kernel_path)
    original.read_results()
    results = original.run_command("connect", "before-snapshot")
    await asyncio.sleep(2)
    original.call_monitor("stop")
    original.call_monitor("migrate-set-parameters", **{"max-bandwidth": 4 << 30})
    original.call_monitor("migrate", uri=f"exec:cat > {cluster.root}/memory")
    original.resume_guest("postmigrate")
    incoming = ("-S", "-incoming", f"exec:cat {cluster.root}/memory")
    resumed = VirtualMachine(cluster, "resumed", kernel_path, *incoming)
    if CASE == "revert":
        results |= original.run_command("commit", *(f"original-{i}" for i in range(COMMIT_COUNT)))
        cluster.kill_nodes("original")
        await asyncio.sleep(get_option("--downtime-seconds", 10))
    resumed.resume_guest("paused")
    if IS_CONTROL:
        resumed.run_command("connect")
    if CASE == "revert":
        results |= resumed.run_command("commit", *(f"resumed-{i}" for i in range(COMMIT_COUNT)))
    else:
        for index in range(COMMIT_COUNT):
            results |= original.run_command("commit", f"original-{index}")
            results |= resumed.run_command("commit", f"resumed-{index}")
    records = [r async for r in Client(cluster.get_addresses()).read(["sender", "receiver"])]
    acknowledged = {text for text, result in results.items() if isinstance(result, list)}
    missing = sorted(acknowledged - {record.text for record in records})
    for text in missing[:3]:
        print(f"{text}: [timestamp, offsets, is_duplicate] = {results[text]}")
    return missing, f"{len(missing)} of {len(acknowledged)} acknowledged exchanges are in no stream"


run_scenario(run_test)
