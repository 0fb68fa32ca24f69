"""A failed fsync, a restart without a reboot and a later power loss lose nothing.

The device fails one write of a chosen file, so Linux keeps the unwritten page as a clean one.
Arguments select the files: table, manifest, flush-mark, metadata, log. --all-nodes fails a write
on every node. --control kills the node instead.
"""

import fcntl
import struct
import sys
import time

from checked_load import STORAGE_OPTIONS, CheckedLoad, set_retention
from faulty_disk import TABLE_MAGIC, create_disks
from rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES = [0, 1, 2]
FAULTY_NODES = NODES if "--all-nodes" in sys.argv else [0]
TARGETS = [name for name in sys.argv[1:] if not name.startswith("-")] or ["manifest", "table"]
FILE_PATTERNS = {
    "manifest": "store/MANIFEST-*",
    "flush-mark": "store/flush-mark",
    "metadata": "metadata",
}
LOG_MARKER = "failing-record"
FIBMAP = 1


def inject_write_error(disk, target):
    disk.state.failing_offset = -1
    if target in FILE_PATTERNS:
        path = max(disk.mount_point.glob("tandem/" + FILE_PATTERNS[target]))
        block_index = (path.stat().st_size - 1) // 4096 if target == "manifest" else 0
        with path.open("rb") as file:
            result = fcntl.ioctl(file, FIBMAP, struct.pack("i", block_index))
        disk.state.failing_offset = struct.unpack("i", result)[0] * 4096 or -1
    else:
        disk.state.pattern = TABLE_MAGIC if target == "table" else LOG_MARKER.encode()
    disk.state.fails_write = True


def fail_writes(servers, disks, target):
    """Returns the nodes on which a write has failed."""
    if target == "metadata":
        servers.kill_nodes(FAULTY_NODES)
    for node in FAULTY_NODES:
        inject_write_error(disks[node], target)
    if target == "metadata":
        servers.start_nodes(FAULTY_NODES)
    elif target == "log":
        servers.commit_transactions(1, [{"appends": [{"stream": "marker", "data": LOG_MARKER}]}], 2)
    wait_until(lambda: not any(disk.state.fails_write for disk in disks), 10)
    failed_nodes = [node for node in FAULTY_NODES if not disks[node].state.fails_write]
    for disk in disks:
        disk.state.fails_write = False
    assert failed_nodes, f"no write of {target} failed"
    return failed_nodes


def run_rounds(servers, disks):
    servers.form_cluster(NODES, "--partitions", "6")
    set_retention(servers, NODES)
    load = CheckedLoad(servers, NODES)
    for target in TARGETS:
        load.start_writers()
        time.sleep(3)
        if IS_CONTROL:
            servers.kill_nodes(FAULTY_NODES)
        nodes = FAULTY_NODES if IS_CONTROL else fail_writes(servers, disks, target)
        if not wait_until(lambda nodes=nodes: not any(map(servers.is_running, nodes)), 25):
            return True, f"a node still runs 25 s after a failed write of {target}"
        for node in nodes:
            has_proof = any((servers.memory_root / str(node)).iterdir())
            exit_code = servers.processes[node].returncode
            log_step(f"{target}: node {node} exit code {exit_code}, continuity file {has_proof}")
        servers.start_nodes(nodes)
        for step in ("restart", "power loss"):
            if step == "power loss":
                for disk in disks:
                    disk.state.is_powered_off = True
                servers.kill_nodes(NODES)
                servers.clear_continuity(NODES)
                for disk in disks:
                    disk.cycle_power()
                servers.start_nodes(NODES)
            if not servers.wait_healthy(1):
                return True, f"{target}, {step}: {servers.get_status(1).get('summary')}"
            load.stop_writers()
            if violations := load.find_violations():
                return True, f"{target}, {step}: {violations}"
    error_count = sum(disk.state.failed_write_count for disk in disks)
    return False, f"{len(load.offsets)} commits intact after {error_count} failed writes"


def check_failed_fsync():
    servers = Servers(STORAGE_OPTIONS)
    disks = create_disks(map(servers.get_data_directory, NODES))
    try:
        return run_rounds(servers, disks)
    finally:
        servers.kill_nodes(list(servers.processes))
        for disk in disks:
            disk.close()


run_scenario(check_failed_fsync)
