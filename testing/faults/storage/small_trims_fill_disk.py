"""Trims of one small record each use up the reserve of nearly full disks. No node may exit.

Needs root, for three tmpfs mounts. --control trims the same records in steps of 3,000.
"""

import os

from rig import IS_CONTROL, Cluster, run_scenario, tandemlog, try_commit

RECORD_COUNT = 9000


async def check_small_trims():
    cluster = Cluster(3, ["--disk-reserve", "16MiB", "--segment-size", "1MiB"], max_ram="400m")
    for node in range(3):
        cluster.mount_tmpfs(node, 64)
    cluster.form_cluster("--partitions", "6")
    async with tandemlog.connect(cluster.get_addresses(), request_timeout=5) as client:
        transaction = tandemlog.Transaction()
        for _ in range(RECORD_COUNT):
            transaction.append("queue", "x" * 20)
        await client.commit(transaction)
        outcome = "committed"
        while outcome == "committed":
            filler = tandemlog.Transaction().append("bulk", os.urandom(256 << 10))
            outcome = await try_commit(client, filler, 5)
        assert all(map(cluster.is_running, range(3)))
        for offset in range(0, RECORD_COUNT + 1, 3000 if IS_CONTROL else 1):
            try:
                await client.trim("queue", offset)
            except tandemlog.TandemError:
                break
    exit_count = 3 - sum(map(cluster.is_running, range(3)))
    return exit_count, f"{exit_count} nodes exited during trims up to offset {offset}"


run_scenario(check_small_trims)
