"""Runs node 0 of a NamespacedCluster in QEMU, under software emulation, with snapshots of its
memory and disk.

Needs qemu-system-x86_64, cpio and mkfs.ext4. GUEST_ROOT (default /) is where the Debian packages
linux-image-*-cloud-amd64 and busybox-static are installed or unpacked. JAVA_HOME is a JDK 25.
"""

import json
import os
import shutil
import socket
import subprocess
import time
from pathlib import Path

from rig import BASE_PORT, HTTP_PORT_OFFSET, NODES, wait_until

GUEST_ROOT = Path(os.environ.get("GUEST_ROOT", "/"))
KERNEL_MODULES = (
    "virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci virtio_blk "
    "failover net_failover virtio_net"
)
SYSTEM_LIBRARIES = (
    "ld-linux-x86-64.so.2 libc.so.6 libm.so.6 libdl.so.2 libpthread.so.0 librt.so.1 libz.so.1 "
    "libstdc++.so.6 libgcc_s.so.1"
)


class VirtualMachine:
    def __init__(self, cluster):
        self.cluster, self.directory = cluster, cluster.root / "guest"
        self.disk_path = cluster.memory_root / "disk.raw"
        self.kernel_path = max(GUEST_ROOT.glob("boot/vmlinuz-*-cloud-amd64"))
        self.build_images()
        cluster.run_shell(
            None,
            "ip link delete v0; ip tuntap add dev tap0 mode tap; ip link set dev "
            "tap0 master br0 up",
        )

    def build_images(self):
        cluster, initial_root, programs = (
            self.cluster,
            self.directory / "initial",
            self.directory / "programs",
        )
        for name in [
            "bin",
            "lib64",
            "lib/x86_64-linux-gnu",
            "proc",
            "sys",
            "dev",
            "tmp",
            "data",
            "programs",
        ]:
            (initial_root / name).mkdir(parents=True)
        shutil.copy(GUEST_ROOT / "bin/busybox", initial_root / "bin")
        module_directory = (
            GUEST_ROOT / "lib/modules" / self.kernel_path.name.removeprefix("vmlinuz-")
        )
        for module in KERNEL_MODULES.split():
            shutil.copy(next(module_directory.rglob(f"{module}.ko")), initial_root)
        for library in SYSTEM_LIBRARIES.split():
            shutil.copy(
                f"/lib/x86_64-linux-gnu/{library}",
                initial_root / ("lib64" if library.startswith("ld-") else "lib/x86_64-linux-gnu"),
            )
        build_directory = max(
            Path(".build").glob("*/server-jvm.options"), key=os.path.getmtime
        ).parent
        shutil.copytree(
            os.environ["JAVA_HOME"],
            programs / "jdk",
            symlinks=True,
            ignore=shutil.ignore_patterns("src.zip", "jmods"),
        )
        shutil.copytree(build_directory / "lib", programs / "lib")
        shutil.copy(build_directory / "server-jvm.options", programs)
        (initial_root / "init").write_text(f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t proc proc /proc; mount -t sysfs sysfs /sys; mount -t devtmpfs devtmpfs /dev; mkdir /dev/shm; mount -t tmpfs tmpfs /dev/shm
for module in {KERNEL_MODULES}; do insmod /$module.ko; done
ip link set lo up; ip addr add {cluster.get_host(0)}/24 dev eth0; ip link set eth0 up
mount -t ext4 -o ro /dev/vda /programs; mount -t ext4 /dev/vdb /data
while true; do
  MALLOC_ARENA_MAX=1 /programs/jdk/bin/java @/programs/server-jvm.options -XX:MaxRAM=400m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC \\
    -cp '/programs/lib/*' io.tandemlog.cli.TandemCommand server --data-dir /data/node --listen {cluster.get_addresses(0)} \\
    --http-listen {cluster.get_host(0)}:{BASE_PORT + HTTP_PORT_OFFSET} --join {cluster.get_addresses(*NODES)} {" ".join(cluster.options)}
  echo "the server exited with code $?"; sleep 2
done
""")  # noqa: E501
        (initial_root / "init").chmod(0o755)
        subprocess.run(
            "find . | cpio --quiet -o -H newc > ../initrd", shell=True, cwd=initial_root, check=True
        )
        subprocess.run(
            [
                "mkfs.ext4",
                "-q",
                "-O",
                "^has_journal",
                "-d",
                programs,
                self.directory / "programs.raw",
                "600M",
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        subprocess.run(
            ["mkfs.ext4", "-q", "-N", "2048", "-J", "size=4", self.disk_path, "1G"],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        shutil.rmtree(programs)

    def start(self, *extra_arguments):
        monitor_path = self.cluster.memory_root / "monitor"
        monitor_path.unlink(missing_ok=True)
        with (self.cluster.root / "log-0").open("a") as log:
            self.cluster.processes[0] = subprocess.Popen(
                [
                    "qemu-system-x86_64",
                    "-accel",
                    "tcg",
                    "-cpu",
                    "Nehalem",
                    "-smp",
                    "2",
                    "-m",
                    "512",
                    "-nodefaults",
                    "-display",
                    "none",
                    "-serial",
                    "stdio",
                    "-kernel",
                    self.kernel_path,
                    "-initrd",
                    self.directory / "initrd",
                    "-append",
                    "console=ttyS0 quiet mitigations=off",
                    "-drive",
                    f"file={self.directory}/programs.raw,format=raw,if=virtio,readonly=on",
                    "-drive",
                    f"file={self.disk_path},format=raw,if=virtio",
                    "-netdev",
                    "tap,id=network,ifname=tap0,script=no,downscript=no",
                    "-device",
                    "virtio-net-pci,netdev=network,romfile=",
                    "-qmp",
                    f"unix:{monitor_path},server=on,wait=off",
                    *extra_arguments,
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        connection = socket.socket(socket.AF_UNIX)
        assert wait_until(lambda: connection.connect_ex(str(monitor_path)) == 0, 10), (
            "QEMU did not start"
        )
        self.monitor = connection.makefile("rw")
        self.call_monitor("qmp_capabilities")

    def call_monitor(self, command, **arguments):
        print(
            json.dumps({"execute": command, "arguments": arguments}), file=self.monitor, flush=True
        )
        for line in self.monitor:
            reply = json.loads(line)
            assert "error" not in reply, reply
            if "return" in reply:
                return reply["return"]

    def take_live_snapshot(self, resumes=True):
        """Copies the memory while the guest runs, and the disk during the final pause. Returns that
        pause in milliseconds.
        """
        self.call_monitor(
            "migrate-set-parameters", **{"max-bandwidth": 4 << 30, "downtime-limit": 50}
        )
        self.call_monitor("migrate", uri=f"exec:cat > {self.cluster.memory_root}/snapshot-memory")
        while (migration := self.call_monitor("query-migrate"))["status"] != "completed":
            assert migration["status"] != "failed", migration
            time.sleep(0.005)
        start_time = time.monotonic()
        subprocess.run(
            ["cp", self.disk_path, self.cluster.memory_root / "snapshot-disk"], check=True
        )
        if resumes:
            self.resume_guest()
        return migration["downtime"] + round(1000 * (time.monotonic() - start_time))

    def revert_to_snapshot(self):
        """Leaves the guest paused."""
        self.cluster.kill_nodes(0)
        subprocess.run(
            ["cp", self.cluster.memory_root / "snapshot-disk", self.disk_path], check=True
        )
        self.start("-S", "-incoming", f"exec:cat {self.cluster.memory_root}/snapshot-memory")
        assert wait_until(lambda: self.call_monitor("query-status")["status"] == "paused", 30), (
            "the snapshot was not loaded"
        )

    def resume_guest(self):
        self.call_monitor("cont")
