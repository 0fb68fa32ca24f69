#!/usr/bin/env python3
"""Reads of several streams write to the log. On nearly full disks they use up the reserve and stop
every node.

Needs root, for three tmpfs mounts. --control reads the same streams one at a time.
--default-reserve keeps the default reserve and segment size of a small node (128 and 8 MiB), and
takes up to 10 minutes.
"""

import itertools
import sys

from rig import (
    IS_CONTROL,
    Cluster,
    asyncio,
    count_outcomes,
    log_step,
    os,
    run_scenario,
    shutil,
    tandemlog,
    time,
    try_commit,
)

HAS_DEFAULT_RESERVE = "--default-reserve" in sys.argv


async def poll_streams(client, polled_streams, start_delay_seconds):
    """Reads the last record of `polled_streams`, about 7 times a second."""
    await asyncio.sleep(start_delay_seconds)
    while True:
        try:
            for streams in (
                [[stream] for stream in polled_streams] if IS_CONTROL else [polled_streams]
            ):
                async for _ in client.read(streams, tandemlog.Position.last(1)):
                    pass
        except tandemlog.TandemError:
            pass
        await asyncio.sleep(0.13)


async def run():
    cluster = Cluster(
        3,
        [] if HAS_DEFAULT_RESERVE else ["--disk-reserve", "16MiB", "--segment-size", "1MiB"],
        max_ram="400m",
    )
    for node in range(3):
        cluster.mount_tmpfs(node, 512 if HAS_DEFAULT_RESERVE else 64)
    cluster.form_cluster()

    def list_free_kib():
        return [shutil.disk_usage(cluster.get_data_directory(node)).free >> 10 for node in range(3)]

    async with tandemlog.connect(cluster.get_addresses()) as client:
        names = [f"agent-{index}" for index in range(300)]
        streams = list({(await client.explain(name))["partition"]: name for name in names}.values())
        await count_outcomes(client, streams)
        await asyncio.sleep(4)
        # Each reader polls one busy and one quiet stream.
        busy_streams, data = streams[0::2], os.urandom(256 << 10)
        for stream in itertools.cycle(busy_streams):
            if (
                await try_commit(client, tandemlog.Transaction().append(stream, data), 5)
                != "committed"
            ):
                break
        assert "DISK_FULL" in await count_outcomes(client, busy_streams)
        assert all(map(cluster.is_running, range(3)))
        log_step(
            "commits get DISK_FULL, and the writer has stopped; status:",
            cluster.get_status()["summary"],
        )

        readers = [
            asyncio.create_task(poll_streams(client, streams[index : index + 2], index * 0.003))
            for index in range(0, len(streams), 2)
        ]
        start_time, first_exit_seconds, exit_count, report_time = time.monotonic(), None, 0, 0
        while (seconds := time.monotonic() - start_time) < (
            600 if HAS_DEFAULT_RESERVE else 100
        ) and exit_count < 12:
            await asyncio.sleep(2)
            if seconds >= report_time:
                report_time += 60 if HAS_DEFAULT_RESERVE else 20
                log_step("free KiB:", list_free_kib())
            for node in range(3):
                if not cluster.is_running(node):  # The systemd unit also restarts a node after 2 s.
                    cause = [
                        line
                        for line in cluster.read_output(node).splitlines()
                        if "space left" in line
                    ][-1:]
                    log_step(
                        f"node {node} exited with {cluster.processes[node].returncode}:",
                        str(cause)[-130:],
                    )
                    first_exit_seconds, exit_count = (
                        first_exit_seconds or round(seconds),
                        exit_count + 1,
                    )
                    cluster.start_nodes(node)
        for reader in readers:
            reader.cancel()
    log_step("the reader has stopped; free KiB:", list_free_kib())
    time.sleep(3)
    cluster.start_nodes(*(node for node in range(3) if not cluster.is_running(node)))
    try:
        async with tandemlog.connect(cluster.get_addresses(), request_timeout=10) as client:
            await asyncio.gather(*map(client.delete, busy_streams))
            recovery = "the next commit: " + await try_commit(
                client, tandemlog.Transaction().append(streams[1], "x"), 15
            )
    except tandemlog.TandemError as error:
        recovery = f"the delete failed with {error.code.name}"
    running_count = sum(map(cluster.is_running, range(3)))
    return (
        exit_count,
        f"{exit_count} exits (the first after {first_exit_seconds} s of reads); "
        f"{running_count} nodes run; {recovery}",
    )


run_scenario(run)
