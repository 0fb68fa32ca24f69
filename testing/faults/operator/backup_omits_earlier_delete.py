"""A backup has a transaction, but lacks the delete or trim that its client had finished before it.

One client deletes a stream, awaits the result, and then appends the stream's name to an audit
stream. Backups run meanwhile. In a restored cluster, no stream that the audit stream names may have
a record. `--trim` calls `trim` instead of `delete`. `--control` trims in a transaction instead.
"""

import asyncio
import sys

from tools_rig import DefaultCluster, loopback

# isort: split
from rigs.common import log_step

import tandemlog
from tandemlog import Transaction

BACKUP_COUNT = 3
STREAMS = [f"customer/{index}" for index in range(10_000)]


async def remove_records(client, stop_event):
    for stream in STREAMS:
        if stop_event.is_set():
            return
        if loopback.IS_CONTROL:
            await client.commit(Transaction().trim(stream, 1))
        elif "--trim" in sys.argv:
            await client.trim(stream, 1)
        else:
            await client.delete(stream)
        await client.commit(Transaction().append("audit/erased", stream))


async def count_remaining_streams(cluster):
    """Returns how many streams the audit stream names, and how many of those have a record."""
    async with tandemlog.connect(cluster.get_addresses()) as client:
        erased_streams = [record.text async for record in client.read(["audit/erased"])]
        assert 0 < len(erased_streams) < len(STREAMS), "the backup did not overlap the removals"
        return len(erased_streams), len([record async for record in client.read(erased_streams)])


async def run_case():
    source = DefaultCluster().form_cluster()
    target_directory = source.root / "backups"
    async with tandemlog.connect(source.get_addresses()) as client:
        await asyncio.gather(
            *(client.commit(Transaction().append(stream, "personal data")) for stream in STREAMS)
        )
        stop_event = asyncio.Event()
        removal = asyncio.create_task(remove_records(client, stop_event))
        for _ in range(BACKUP_COUNT):
            await asyncio.to_thread(source.check_command, "backup", "create", target_directory)
        stop_event.set()
        await removal
    assert (await count_remaining_streams(source))[1] == 0, "the source has a removed record"
    source.kill_nodes(*source.processes)

    remaining_counts = []
    for number in range(1, BACKUP_COUNT + 1):
        restored = DefaultCluster(size=1, port_offset=10 + number).form_cluster()
        restored.check_command("backup", "verify", target_directory, "--backup", number)
        restored.check_command("backup", "restore", target_directory, "--backup", number)
        erased_count, remaining_count = await count_remaining_streams(restored)
        log_step(f"backup {number}: {remaining_count} of {erased_count} erased streams have data")
        remaining_counts.append(remaining_count)
        restored.kill_nodes(0)
    return any(remaining_counts), f"erased streams with a record, by backup: {remaining_counts}"


loopback.enter_network_namespace()
loopback.run_scenario(run_case)
