"""Backups of 3 nodes under load, with a killed node and a killed command, restored onto 5 nodes.

With --s3 the target is a bucket, and the script runs itself under testing/with-s3.
"""

import json
import os
import subprocess
import sys
import time

from checked_load import STORAGE_OPTIONS, STREAMS, CheckedLoad, set_retention
from rig import TANDEM, Servers, log_step, run_scenario, wait_until

OLD_NODES = [0, 1, 2]
NEW_NODES = [3, 4, 5, 6, 7]
BULK_STREAMS = [f"bulk-{index}" for index in range(12)]
USES_S3 = "--s3" in sys.argv


def start_command(servers: Servers, nodes: list[int], *arguments: str) -> subprocess.Popen[str]:
    command = [TANDEM, "backup", *arguments, "--json", "--servers", servers.get_addresses(nodes)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def has_exported(servers: Servers) -> bool:
    status = servers.run_command([0], "status", "--counters", "--json")
    return "backup.object_exported" in status.stdout


def create_backups(servers: Servers, load: CheckedLoad, target: str) -> tuple[int, dict, str]:
    """Returns the last backup's timestamp, the commits before its start, and all notices."""
    command = start_command(servers, OLD_NODES, "create", target)
    assert wait_until(lambda: has_exported(servers), 60), "no export has started"
    servers.kill_nodes([1])
    output, notices = command.communicate(timeout=200)
    log_step(output, notices)
    assert "continuing at a later timestamp" in notices, "the kill came after the backup"
    if command.returncode != 0:
        return 0, {}, notices
    time.sleep(3)
    acknowledged = dict(load.offsets)
    result = servers.show_command(OLD_NODES, "backup", "create", target, "--json")
    timestamp = int(json.loads(result.stdout)["timestamp"]) if result.returncode == 0 else 0
    return timestamp, acknowledged, notices + result.stderr


def read_records(servers: Servers, nodes: list[int], max_timestamp: float) -> list[tuple]:
    result = servers.run_command(nodes, "read", *STREAMS, *BULK_STREAMS, "--json")
    assert result.returncode == 0, result.stderr
    return [
        (record["stream"], record["offset"], record["timestamp"], hash(record["data"]))
        for record in map(json.loads, result.stdout.splitlines())
        if int(record["timestamp"]) <= max_timestamp
    ]


def is_restoring(servers: Servers) -> bool:
    return "an unfinished restore of a backup" in str(servers.get_status(NEW_NODES[0]))


def refuses_reads(servers: Servers, stream: str) -> bool:
    result = servers.run_command(NEW_NODES, "read", stream, "--timeout", "1")
    return "a backup is being restored" in result.stderr and not result.stdout


def check_backup() -> tuple[bool, str]:
    servers = Servers(STORAGE_OPTIONS)
    servers.form_cluster(OLD_NODES, "--partitions", "6")
    set_retention(servers, OLD_NODES)
    for index in range(15):
        assert servers.commit_exchanges(0, str(index), 100, BULK_STREAMS, padding=100_000)
    load = CheckedLoad(servers, OLD_NODES)
    load.start_writers()
    assert wait_until(lambda: len(load.offsets) > 1000, 60), "the load does not commit"
    bucket = os.environ.get("TANDEM_TEST_S3_BUCKET")
    target = f"s3://{bucket}/backups" if USES_S3 else str(servers.root / "backups")
    timestamp, acknowledged, notices = create_backups(servers, load, target)
    load.stop_writers()
    if not timestamp:
        return True, "the backup failed"
    expected = read_records(servers, OLD_NODES, timestamp)
    rules = servers.run_command(OLD_NODES, "retention", "list").stdout
    servers.kill_nodes(OLD_NODES)
    servers.delete_data(OLD_NODES)

    servers.form_cluster(NEW_NODES, "--partitions", "10")
    command = start_command(servers, NEW_NODES, "restore", target)
    wait_until(lambda: command.poll() is not None or is_restoring(servers), 60)
    assert command.poll() is None, f"the restore has ended too early: {command.communicate()}"
    time.sleep(0.3)
    command.kill()
    time.sleep(2)
    checks = {
        "serves half a restore": not all(refuses_reads(servers, name) for name in BULK_STREAMS),
        "status hides the restore": not is_restoring(servers),
    }
    for name in ("verify", "restore"):
        result = servers.show_command(NEW_NODES, "backup", name, target, timeout=200)
        checks[f"{name} failed"] = result.returncode != 0
    checks["records differ"] = read_records(servers, NEW_NODES, float("inf")) != expected
    checks["rules differ"] = servers.run_command(NEW_NODES, "retention", "list").stdout != rules
    logs = notices + "".join(map(servers.read_log, OLD_NODES + NEW_NODES))
    checks["credential in a log"] = "test-access-key" in logs or "test-secret-key" in logs
    load.nodes, load.offsets = NEW_NODES, acknowledged
    violations = [name for name, count in (checks | load.find_violations()).items() if count]
    return bool(violations), f"{len(expected)} records restored; violations: {violations}"


if USES_S3 and "TANDEM_TEST_S3_BUCKET" not in os.environ:
    os.execv("testing/with-s3", ["testing/with-s3", sys.executable, *sys.argv])
run_scenario(check_backup)
