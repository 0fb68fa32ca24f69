"""Runs HistoryLoad against a cluster under random faults. History checks what its clients have
recorded.

From the project's root, with JAVA_HOME at a JDK 25: unshare --net --mount python3 -B run_history.py
--output DIRECTORY
"""

import argparse
import fcntl
import glob
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, "testing/faults/history")
import netrig  # noqa: E402
from rigs.common import wait_until  # noqa: E402

parser = argparse.ArgumentParser()
parser.add_argument("--nodes", type=int, default=5)
parser.add_argument("--seconds", type=int, default=120)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument(
    "--faults",
    default="kill,kill,pause,isolate,oneway,partial,bridge,graceful,slowsync,hang,full,wipe,add,split,split,killall,reboot,drain,reset,slowlink,leaders,two",
)
parser.add_argument("--load", default="")
parser.add_argument("--server", default="")
parser.add_argument("--ram", default="1600m")
parser.add_argument("--disk-mib", type=int, default=0)
parser.add_argument("--init", default="")
parser.add_argument("--holds", default="0.3,0.7,1.2,2.5,4,7")
parser.add_argument("--quiesce", action="store_true")
parser.add_argument("--gap", type=float, default=4)
parser.add_argument("--output", required=True)
arguments = parser.parse_args()
random.seed(arguments.seed)
output = Path(arguments.output)
shutil.rmtree(output, ignore_errors=True)
output.mkdir(parents=True)
tempfile.tempdir = str(output)
JAVA_BIN = Path(os.environ["JAVA_HOME"], "bin")
subprocess.run(
    ["gcc", "-shared", "-fPIC", "-o", output / "disk_faults.so", HERE / "disk_faults.c", "-ldl"],
    check=True,
)


def log(*parts):
    print(
        time.strftime("%H:%M:%S", time.gmtime()) + f".{int(time.time() * 1000) % 1000:03d}",
        "NEMESIS",
        *parts,
        flush=True,
    )


class Cluster(netrig.Cluster):
    def start(self, node):
        path = self.root / f"faults-{node}"
        directory, image = self.root / f"data-{node}", self.root / f"image-{node}"
        if arguments.disk_mib and not os.path.ismount(directory):
            if not image.exists():
                with open(image, "wb") as file:
                    file.truncate(arguments.disk_mib << 20)
                subprocess.run(["mkfs.ext4", "-q", "-m0", "-N", "4096", image], check=True)
            directory.mkdir(exist_ok=True)
            subprocess.run(["mount", "-o", "loop", image, directory], check=True)
        if not path.exists():
            path.write_bytes(bytes(24))
        os.environ.update(LD_PRELOAD=str(output.resolve() / "disk_faults.so"), FAULT_FILE=str(path))
        super().start(node)
        del os.environ["LD_PRELOAD"]

    def unmount(self, node):
        assert wait_until(
            lambda: subprocess.run(["umount", self.root / f"data-{node}"]).returncode == 0, 10
        )

    def cut_power(self, nodes):
        for node in nodes:
            self.processes[node].send_signal(signal.SIGSTOP)
        for node in nodes:
            descriptor = os.open(self.root / f"data-{node}", os.O_RDONLY)
            fcntl.ioctl(descriptor, 0x8004587D, struct.pack("I", 2))
            os.close(descriptor)
        for node in nodes:
            self.kill(node)
            self.unmount(node)
            shutil.rmtree(self.memory_root / str(node))

    def set_disk(self, node, delay=0, free=0):
        with open(self.root / f"faults-{node}", "r+b") as file:
            file.write(struct.pack("qq", delay, free))


cluster = Cluster(
    arguments.nodes, arguments.server.split(), f"-XX:MaxRAM={arguments.ram}", spare_count=1
)
members = list(range(arguments.nodes))
background = []
fault_counts = {}


def status():
    for node in random.sample(members, len(members)):
        if value := cluster.get_status(node):
            return value
    return {}


def wait_healthy(seconds):
    start = time.time()
    if not wait_until(lambda: status().get("healthy"), seconds, 0.5):
        log("NOT HEALTHY after", seconds, status().get("problems"))
        return False
    log("healthy after", round(time.time() - start, 1))
    return True


def cli(*words):
    background.append(
        subprocess.Popen(
            ["bin/tandem", *words, "--servers", cluster.get_addresses(members), "--timeout", "40s"],
            stdout=sys.stdout,
            stderr=sys.stdout,
        )
    )


def heal():
    for node in [None, *members]:
        cluster.set_rules(node, [])


def check_exits():
    for node in members:
        if (code := cluster.processes[node].poll()) is not None:
            log("UNEXPECTED EXIT of node", node, code)
            cluster.start(node)


def hold():
    time.sleep(float(random.choice(arguments.holds.split(","))))


def cut(pairs):
    for target in {t for _, t in pairs}:
        cluster.set_rules(target, [(s, "drop") for s, t in pairs if t == target])


def inject(fault, node):
    others = [n for n in members if n != node]
    if fault in ("kill", "graceful", "reboot"):
        code = cluster.kill(node, signal.SIGTERM if fault == "graceful" else signal.SIGKILL)
        if fault == "graceful" and code != 0:
            log("UNEXPECTED EXIT CODE", code)
        if fault == "reboot":
            shutil.rmtree(cluster.memory_root / str(node))
        hold()
        cluster.start(node)
        if fault == "reboot":
            wait_healthy(40)
    elif fault == "pause":
        cluster.processes[node].send_signal(signal.SIGSTOP)
        hold()
        cluster.processes[node].send_signal(signal.SIGCONT)
    elif fault == "stutter":
        for _ in range(8):
            n = random.choice(members)
            cluster.processes[n].send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(0.3, 1.1))
            cluster.processes[n].send_signal(signal.SIGCONT)
            time.sleep(random.uniform(0, 0.4))
    elif fault == "isolate":
        side = [node] + (others[:1] if len(members) > 4 and random.random() < 0.5 else [])
        rest = [n for n in members if n not in side] + ([None] if random.random() < 0.3 else [])
        cut([(a, b) for a in side for b in rest] + [(b, a) for a in side for b in rest])
        hold()
        heal()
    elif fault == "oneway":
        cut([(node, o) for o in others] if random.random() < 0.5 else [(o, node) for o in others])
        hold()
        heal()
    elif fault == "partial":
        for _ in range(3):
            cut([(a, b) for a in members for b in members if a != b and random.random() < 0.25])
            time.sleep(random.uniform(0.5, 3))
            heal()
    elif fault == "bridge":
        cut([p for o in others[1:] for p in ((node, o), (o, node))])
        hold()
        hold()
        heal()
    elif fault == "reset":
        for _ in range(6):
            a, b = random.sample(members, 2)
            cluster.set_rules(
                a, [(random.choice([b, b, None]), "meta l4proto tcp reject with tcp reset")]
            )
            time.sleep(0.06)
            cluster.set_rules(a, [])
            time.sleep(random.uniform(0, 0.6))
    elif fault == "slowlink":
        cluster.set_rules(
            node,
            [
                (
                    o,
                    random.choice(
                        [
                            "limit rate over 300 kbytes/second drop",
                            "numgen random mod 100 < 12 drop",
                        ]
                    ),
                )
                for o in others
            ],
        )
        hold()
        hold()
        heal()
    elif fault in ("slowsync", "hang", "full"):
        targets = random.sample(
            members, random.choice([1, 1, 2, len(members)]) if fault != "hang" else 1
        )
        log("  targets", targets)
        for n in targets:
            cluster.set_disk(
                n,
                {"slowsync": random.choice([30, 70, 300]), "hang": 60000, "full": 0}[fault],
                random.choice([100, 120]) << 20 if fault == "full" else 0,
            )
        hold()
        time.sleep(2)
        if random.random() < 0.5:
            inject(random.choice(["kill", "pause", "isolate"]), random.choice(members))
        for n in targets:
            cluster.set_disk(n)
    elif fault == "wipe":
        if wait_healthy(25):
            cluster.kill(node)
            if arguments.disk_mib:
                cluster.unmount(node)
                (cluster.root / f"image-{node}").unlink()
            shutil.rmtree(cluster.root / f"data-{node}")
            cluster.start(node)
            time.sleep(6)
            wait_healthy(60)
    elif fault in ("power", "powerall"):
        if wait_healthy(25):
            targets = [node] if fault == "power" else members
            for n in members:
                cluster.set_disk(n, random.choice([0, 0, 20, 200]))
            time.sleep(random.uniform(0.2, 1.5))
            cluster.cut_power(targets)
            for n in members:
                cluster.set_disk(n)
            for n in targets:
                cluster.start(n)
            wait_healthy(60)
    elif fault == "fill":
        targets = random.sample(members, random.choice([1, 1, 2, len(members)]))
        log("  targets", targets)
        for n in targets:
            directory = cluster.root / f"data-{n}"
            size = shutil.disk_usage(directory).free - (random.choice([40, 100, 200]) << 20)
            if size > 0:
                subprocess.run(["fallocate", "-l", str(size), directory / "filler"])
        hold()
        time.sleep(2)
        if random.random() < 0.7:
            inject(random.choice(["kill", "pause", "isolate", "stutter"]), random.choice(members))
        for n in targets:
            (cluster.root / f"data-{n}" / "filler").unlink(missing_ok=True)
    elif fault == "none":
        time.sleep(5)
    elif fault == "clock":
        for n in random.sample(members, random.randint(1, len(members))):
            with open(cluster.root / f"faults-{n}", "r+b") as file:
                file.seek(16)
                file.write(
                    struct.pack(
                        "q", offset := random.choice([0, 0, 1, -1, 5, -5, 120, -120, 7200, -7200])
                    )
                )
                log("  offset", n, offset)
    elif fault == "remove":
        if len(members) > 4 and node > 2 and wait_healthy(20):
            cli("node", "remove", cluster.get_addresses([node]))
            inject("stutter", node)
            if background[-1].wait(60) == 0:
                cluster.kill(node)
                members.remove(node)
    elif fault == "add":
        if arguments.nodes not in cluster.processes:
            members.append(arguments.nodes)
            cluster.start(arguments.nodes)
    elif fault == "split":
        partitions = status().get("partitions", [])
        if 0 < len(partitions) < 40:
            for p in random.sample(partitions, min(2, len(partitions))):
                cli("partition", "split", str(p["id"]))
            time.sleep(random.uniform(0.3, 1.5))
            if random.random() < 0.5:
                inject(random.choice(["kill", "pause", "isolate"]), node)
    elif fault == "killall":
        for n in members:
            cluster.processes[n].kill()
        for n in members:
            cluster.processes[n].wait()
            cluster.start(n)
        wait_healthy(60)
    elif fault == "two":
        pair = [node, random.choice(others)]
        for n in pair:
            cluster.kill(n)
            time.sleep(random.uniform(0, 1))
        hold()
        for n in pair:
            cluster.start(n)
        time.sleep(4)
    elif fault in ("drain", "leaders"):
        address = cluster.get_addresses([node])
        cli(
            "node",
            "drain",
            address,
            *(["--leaders-only"] if fault == "leaders" or len(members) < 4 else []),
        )
        hold()
        time.sleep(2)
        cli("node", "drain", address, "--cancel")


load = None
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    for node in members:
        cluster.start(node)
    result = wait_until(
        lambda: (
            (
                r := cluster.run_cli(
                    "cluster",
                    "init",
                    "--json",
                    "--expected-nodes",
                    str(arguments.nodes),
                    *arguments.init.split(),
                )
            ).returncode
            == 0
            and r
        ),
        90,
    )
    cluster.cluster_id = json.loads(result.stdout)["cluster_id"]
    wait_healthy(60)
    library = glob.glob(".build/*/lib")[0]
    subprocess.run(
        [
            JAVA_BIN / "javac",
            "-nowarn",
            "-d",
            output / "classes",
            "-cp",
            f"{library}/*",
            *HERE.glob("*.java"),
        ],
        check=True,
    )
    load = subprocess.Popen(
        [
            JAVA_BIN / "java",
            "-Xmx2g",
            "-XX:+UseParallelGC",
            "-XX:ParallelGCThreads=3",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
            *arguments.load.split(),
            "-cp",
            f"{output / 'classes'}:{library}/*",
            "HistoryLoad",
            cluster.get_addresses(),
            output / "checked",
        ],
        bufsize=0,
        stdin=subprocess.PIPE,
        stdout=sys.stdout,
        stderr=sys.stdout,
    )
    time.sleep(5)
    deadline = time.time() + arguments.seconds
    while time.time() < deadline and load.poll() is None:
        fault, node = random.choice(arguments.faults.split(",")), random.choice(members)
        check_exits()
        log(fault, node)
        fault_counts[fault] = fault_counts.get(fault, 0) + 1
        if arguments.quiesce:
            timer = threading.Timer(random.uniform(0, 1.2), lambda: load.stdin.write(b"p"))
            timer.start()
            inject(fault, node)
            timer.join()
            load.stdin.write(b"c")
            wait_until((output / "checked").exists, 60, 0.05)
            (output / "checked").unlink(missing_ok=True)
            time.sleep(random.uniform(0.5, 2 * arguments.gap))
            continue
        inject(fault, node)
        log("  ended")
        time.sleep(random.uniform(0.1, 2 * arguments.gap) if random.random() < 0.7 else 0.1)
    check_exits()
    log("faults", fault_counts)
    wait_healthy(45)
    check_exits()
    load.stdin.close()
    code = load.wait(260)
    check_exits()
    (output / "status.json").write_text(cluster.run_cli("status", "--json", "--counters").stdout)
    log("load exit", code, "healthy", status().get("healthy"))
finally:
    for process in [*background, *([load] if load else [])]:
        process.kill()
        process.wait()
    for node in cluster.processes:
        cluster.kill(node)
        if os.path.ismount(cluster.root / f"data-{node}"):
            cluster.unmount(node)
        (cluster.root / f"image-{node}").unlink(missing_ok=True)
    cluster.close(keep=True)
sys.exit(code)
