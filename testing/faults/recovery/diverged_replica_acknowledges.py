#!/usr/bin/env python3
"""A node that returns after `trust-disk` has lost records acknowledges new entries without storing
them.

A and B commit while C is down. A is rolled back, B is down, and the operator trusts A, which
accepts the loss of those records. B then returns, and the cluster is healthy. Later records are
acknowledged with one copy, and are lost with one disk. --control reboots A without the rollback.
The rollback is that of a volume snapshot, because `trust-disk` refuses a copy of files.
"""

from rig import (
    IS_CONTROL,
    Cluster,
    LogFiles,
    asyncio,
    log_step,
    read_data,
    run_scenario,
    select_led_streams,
    shutil,
    signal,
    tandemlog,
    wait_until,
)

from rigs.common import restore_directory  # isort: skip

A, B, C = range(3)
LATER_RECORD_COUNT = 20


async def append_texts(client, stream, prefix, count):
    for index in range(count):
        await client.commit(tandemlog.Transaction().append(stream, f"{prefix}-{index}"))


async def run():
    cluster = Cluster(3, max_ram="400m").form_cluster()
    directory, copy = cluster.get_data_directory(A), cluster.root / "copy"
    async with tandemlog.connect(cluster.get_addresses()) as client:
        stream = (
            await select_led_streams(
                client, cluster.get_node_status(A)["id"], [f"agent-{index}" for index in range(20)]
            )
        )[0]
        cluster.stop_nodes(C)
        cluster.signal_nodes(signal.SIGSTOP, A, B)
        shutil.copytree(directory, copy)
        cluster.signal_nodes(signal.SIGCONT, A, B)
        await append_texts(client, stream, "given-up", 500)
    cluster.kill_nodes(A, B)
    cluster.clear_continuity(A)
    if not IS_CONTROL:
        restore_directory(copy, directory, is_snapshot=True)
    cluster.start_nodes(A, C)
    assert cluster.wait_ready(A)
    assert cluster.wait_ready(C)
    result = cluster.run_command(
        "node", "trust-disk", cluster.get_address(A), "--accept-data-loss", nodes=[A, C]
    )
    assert result.returncode == 0, result.stderr
    async with tandemlog.connect(cluster.get_addresses([A, C])) as client:
        await append_texts(client, stream, "trusted", 1)
        cluster.start_nodes(B)
        assert await asyncio.to_thread(cluster.wait_healthy, A), cluster.get_status(A).get(
            "summary"
        )
        await asyncio.sleep(5)
        assert await asyncio.to_thread(
            wait_until,
            lambda: (
                cluster.run_command("node", "safe-to-stop", cluster.get_address(C)).returncode == 0
            ),
            30,
        )
        log_step("B is back, the cluster is healthy, and C is safe to stop")
        cluster.stop_nodes(C)
        await append_texts(client, stream, "later", LATER_RECORD_COUNT)
    await asyncio.sleep(1)
    copy_counts = [
        LogFiles(cluster.get_data_directory(node)).read_bytes().count(b"later-")
        for node in (A, B, C)
    ]
    log_step(
        f"of {LATER_RECORD_COUNT} later acknowledged records, the logs of A, B and C "
        f"have {copy_counts}"
    )
    cluster.kill_nodes(A)
    cluster.start_nodes(C)
    async with tandemlog.connect(cluster.get_addresses([B, C]), connect_timeout=40) as client:
        lost_count = LATER_RECORD_COUNT - sum(
            data.startswith(b"later-") for data in await read_data(client, stream)
        )
    return (
        lost_count,
        f"{lost_count} of {LATER_RECORD_COUNT} records that were acknowledged after B's "
        f"return are lost with a kill of A",
    )


run_scenario(run)
