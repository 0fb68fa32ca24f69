"""A power loss that drops unsynced writes and renames of the log and the store loses nothing.

Each round cuts the power under load, at a cache flush shortly after a chosen write.
--rounds N sets their number. --upgrade starts with 0.1.0 and cuts the power during the conversion.
--one-node leaves no other replica that could hide a loss.
--control only kills the processes. --ignore-flushes tests this script: it must then exit with 1.
"""

import random
import re
import sys
import time

from checked_load import STORAGE_OPTIONS, CheckedLoad, set_retention
from faulty_disk import TABLE_MAGIC, create_disks
from old_release import select_current_release, select_old_release
from rig import IS_CONTROL, Servers, log_step, run_scenario

NODES = [0] if "--one-node" in sys.argv else [0, 1, 2]
PHASES = ["checkpoint", "snapshot", "start", "cleaning"]
DAMAGE_PATTERN = "has lost synced data|has lost its tables|is missing or does not have"
ROUND_COUNT = int(sys.argv[sys.argv.index("--rounds") + 1]) if "--rounds" in sys.argv else 3


def cut_power(servers, disks, trigger_nodes, pattern, max_flush_count):
    """Each trigger node fails at a flush after it writes pattern, and then all the others do."""
    states = [disks[node].state for node in trigger_nodes]
    if IS_CONTROL:
        time.sleep(2)
        servers.kill_nodes(NODES)
        return
    for state in states:
        state.pattern = pattern
        state.remaining_flush_count = random.randint(1, max_flush_count)
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline and not all(state.is_powered_off for state in states):
        if any(state.is_powered_off for state in states):
            deadline = min(deadline, time.monotonic() + 1)
        time.sleep(0.002)
    log_step("disks that reached the trigger:", sum(state.is_powered_off for state in states))
    for disk in disks:
        disk.state.is_powered_off = True
    servers.kill_nodes(NODES)
    servers.clear_continuity(NODES)
    for disk in disks:
        disk.cycle_power()


def run_phase(servers, disks, phase):
    if phase == "snapshot" and len(NODES) > 1:
        node = random.choice(NODES)
        servers.kill_nodes([node])
        time.sleep(8)
        servers.start_nodes([node])
        cut_power(servers, disks, [node], b"expire-", 80)
    elif phase == "cleaning":
        cut_power(servers, disks, NODES, b".segment", 6)
    else:
        cut_power(
            servers, disks, random.sample(NODES, random.choice([1, len(NODES)])), TABLE_MAGIC, 12
        )
    if phase == "upgrade":
        select_current_release()
        servers.start_nodes(NODES, join=NODES)
        cut_power(servers, disks, NODES, b"tandem-format 4", 10)
    if phase in ("start", "upgrade"):
        for pattern, max_flush_count in ((b"", 30), (TABLE_MAGIC, 20)):
            servers.start_nodes(NODES, join=NODES)
            cut_power(servers, disks, NODES, pattern, max_flush_count)
    servers.start_nodes(NODES, join=NODES)


def run_rounds(servers, disks):
    phases = [PHASES[index % len(PHASES)] for index in range(ROUND_COUNT)]
    if "--upgrade" in sys.argv:
        phases[0] = "upgrade"
        select_old_release(servers)
    servers.form_cluster(NODES, "--partitions", "6")
    set_retention(servers, NODES)
    load = CheckedLoad(servers, NODES)
    for phase in phases:
        for disk in disks:
            disk.state.ignores_flushes = "--ignore-flushes" in sys.argv and bool(load.offsets)
        load.start_writers()
        time.sleep(random.uniform(4, 7))
        run_phase(servers, disks, phase)
        is_healthy = servers.wait_healthy(0)
        load.stop_writers()
        if not is_healthy:
            return True, f"not healthy after {phase}: {servers.get_status(0).get('summary')}"
        if violations := load.find_violations():
            return True, f"after {phase}: {violations}"
        if any(re.search(DAMAGE_PATTERN, servers.read_log(node)) for node in NODES):
            return True, f"after {phase}: a node logged the loss of synced data"
        segments = sorted(servers.get_data_directory(0).glob("tandem/log/*.segment"))
        log_step(f"{phase}: {len(load.offsets)} commits, first segment {int(segments[0].stem, 16)}")
    dropped_bytes = sum(disk.state.dropped_bytes for disk in disks)
    return False, f"{len(load.offsets)} commits intact; the devices dropped {dropped_bytes} bytes"


def check_power_loss():
    servers = Servers(STORAGE_OPTIONS)
    disks = create_disks(map(servers.get_data_directory, NODES))
    try:
        return run_rounds(servers, disks)
    finally:
        servers.kill_nodes(list(servers.processes))
        for disk in disks:
            disk.close()


run_scenario(check_power_loss)
