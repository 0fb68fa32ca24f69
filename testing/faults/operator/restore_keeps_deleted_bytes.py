"""A restore writes trimmed records to the new cluster's disks, and starts no erasure for them.

The records are in the first backup, and are removed before the second, which is restored. The new
cluster must erase them within `erase-deadline`, or warn. `--control` takes no first backup.
"""

import base64
import os

from tools_rig import DefaultCluster, loopback

# isort: split
from rigs.common import log_step, wait_until

import tandemlog
from tandemlog import Transaction

ERASE_DEADLINE_SECONDS = 30
OPTIONS = ["--erase-deadline", f"{ERASE_DEADLINE_SECONDS}s"]


def count_copies(cluster, records):
    """Returns for each node how many of `records` are in its data directory."""
    counts = []
    for node in range(cluster.size):
        found_records = set()
        for path in (cluster.root / f"data-{node}").rglob("*"):
            try:
                content = path.read_bytes()
            except OSError:
                continue
            found_records.update(record for record in records if record in content)
        counts.append(len(found_records))
    return counts


def create_record():
    """Returns a record that is too short and too random for compression to change it."""
    return base64.b85encode(os.urandom(24))


async def run_case():
    source = DefaultCluster(size=1, options=OPTIONS).form_cluster()
    target_directory = source.root / "backups"
    removed_records = [create_record() for _ in range(10)]
    async with tandemlog.connect(source.get_addresses()) as client:
        for index in range(200):
            await client.commit(Transaction().append(f"kept/{index}", create_record()))
        for index, record in enumerate(removed_records):
            stream = f"customer/{index}"
            await client.commit(Transaction().append(stream, record).append(stream, "later"))
        if not loopback.IS_CONTROL:
            source.check_command("backup", "create", target_directory)
        assert count_copies(source, removed_records) == [10], "the search finds no record"
        for index in range(10):
            stream = f"customer/{index}"
            await (client.delete(stream) if index % 2 else client.trim(stream, 1))
    source.check_command("backup", "create", target_directory)

    restored = DefaultCluster(options=OPTIONS, port_offset=10).form_cluster()
    restored.check_command("backup", "restore", target_directory)
    log_step("copies after the restore:", count_copies(restored, removed_records))
    wait_until(
        lambda: not any(count_copies(restored, removed_records)), 3 * ERASE_DEADLINE_SECONDS, 10
    )
    counts = count_copies(restored, removed_records)
    log_step("copies in the source:", count_copies(source, removed_records))
    log_step("deleted, and not only trimmed:", count_copies(restored, removed_records[1::2]))
    status = restored.get_status()
    log_step("warnings:", status["warnings"], [node.get("erasure") for node in status["nodes"]])
    return any(counts), f"removed records on each restored node, of 10: {counts}"


loopback.enter_network_namespace()
loopback.run_scenario(run_case)
