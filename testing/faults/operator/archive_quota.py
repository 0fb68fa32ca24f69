"""Three nodes keep five times their disks' quota in S3, and then read every record back.

The store hangs for a while, a leader dies during its uploads, and a node is wiped. The script runs
itself under testing/with-s3.
"""

import os
import signal
import sys
import time

from rig import Servers, log_step, run_scenario

NODES = [0, 1, 2]
STREAMS = [f"old-{index}" for index in range(24)]
QUOTA_BYTES = 128 << 20
PADDING_BYTES = 10_000


class Load:
    def __init__(self, servers: Servers) -> None:
        self.servers = servers
        self.tags: dict[tuple[str, int], str] = {}

    def append_bytes(self, byte_count: int) -> bool:
        """Commits that many more bytes through node 0, and returns whether it did so in time."""
        end_count = len(self.tags) + byte_count // PADDING_BYTES
        deadline = time.monotonic() + 150
        while len(self.tags) < end_count and time.monotonic() < deadline:
            records = self.servers.commit_exchanges(
                0, str(time.monotonic_ns()), 48, STREAMS, padding=PADDING_BYTES
            )
            self.tags.update((address, data.rstrip()) for address, data in records.items())
            time.sleep(0.05)
        log_step(f"{len(self.tags)} records acknowledged")
        return len(self.tags) >= end_count

    def count_wrong_records(self) -> int:
        stored = {}
        for stream in STREAMS:
            records = self.servers.read_records(1, [stream], timeout=60) or {}
            stored.update((address, data.rstrip()) for address, data in records.items())
        return sum(stored.get(address) != tag for address, tag in self.tags.items())


def check_archive() -> tuple[bool, str]:
    store_pid = int(os.environ["TANDEM_TEST_S3_PID"])
    servers = Servers(
        [
            *("--archive-url", f"s3://{os.environ['TANDEM_TEST_S3_BUCKET']}/archive"),
            *("--max-log-size", str(QUOTA_BYTES), "--disk-reserve", "32MiB"),
            *("--log-buffer", "32MiB", "--segment-size", "2MiB", "--checkpoint-interval", "1s"),
        ]
    )
    servers.form_cluster(NODES, "--partitions", "6")
    assert servers.show_command(NODES, "retention", "set", "--archive-after", "1s").returncode == 0
    load = Load(servers)
    checks = {"writes stopped": not load.append_bytes(QUOTA_BYTES)}

    time.sleep(8)
    os.kill(store_pid, signal.SIGSTOP)
    checks["writes stopped in the outage"] = not load.append_bytes(QUOTA_BYTES // 4)
    time.sleep(5)
    servers.kill_nodes([2])
    checks["writes stopped after the kill"] = not load.append_bytes(QUOTA_BYTES // 8)
    os.kill(store_pid, signal.SIGCONT)
    servers.start_nodes([2])
    checks["writes stopped after the outage"] = not load.append_bytes(2 * QUOTA_BYTES)

    servers.kill_nodes([1])
    servers.delete_data([1])
    servers.start_nodes([1])
    checks["writes stopped after the wipe"] = not load.append_bytes(2 * QUOTA_BYTES)
    checks["not healthy"] = not servers.wait_healthy(0, 120)

    checks["records differ"] = load.count_wrong_records() > 0
    logs = "".join(map(servers.read_log, NODES))
    checks["credential in a log"] = "test-access-key" in logs or "test-secret-key" in logs
    violations = [name for name, is_violated in checks.items() if is_violated]
    quota_count = len(load.tags) * PADDING_BYTES / QUOTA_BYTES
    return bool(
        violations
    ), f"{quota_count:.1f} times the quota read back; violations: {violations}"


if "TANDEM_TEST_S3_BUCKET" not in os.environ:
    os.execv("testing/with-s3", ["testing/with-s3", sys.executable, *sys.argv])
run_scenario(check_archive)
