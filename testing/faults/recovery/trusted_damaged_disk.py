#!/usr/bin/env python3
"""`trust-disk` accepts a node that has skipped damage at the end of its log, and follows silently
skip records.

A and B commit while C is down. A loses the segment with those records, and B is lost. A reports
`continuity: ok`. --control zeroes the segment instead of deleting it, which A reports as
`old_disk`.
"""

from rig import IS_CONTROL, Cluster, LogFiles, asyncio, log_step, run_scenario, tandemlog

STREAM = "agent-1"


async def append_texts(client, prefix, count):
    for index in range(count):
        await client.commit(tandemlog.Transaction().append(STREAM, f"{prefix}-{index}"))


async def run():
    cluster = Cluster(3, max_ram="400m").form_cluster()
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await append_texts(client, "first", 10)
        while LogFiles(cluster.get_data_directory(0)).end_segment < 3:
            await client.commit(tandemlog.Transaction().append("other", bytes(64 << 10)))
        await asyncio.sleep(1)
        cluster.kill_nodes(2)
        await append_texts(client, "second", 20)
        follow = client.follow(STREAM, 0)
        assert [(await anext(follow)).offset for _ in range(30)] == list(range(30))
        cluster.kill_nodes(0, 1)
        log = LogFiles(cluster.get_data_directory(0))
        if IS_CONTROL:
            log.write_block(log.segment_bytes, bytes(log.segment_bytes))
        else:
            log.paths[1].unlink()

        cluster.start_nodes(0, 2)
        assert await asyncio.to_thread(lambda: cluster.wait_ready(0) and cluster.wait_ready(2))
        await asyncio.sleep(5)
        log_step(
            "continuity:",
            cluster.get_node_status(0)["continuity"],
            "| status:",
            cluster.get_status()["summary"],
        )
        result = await asyncio.to_thread(
            cluster.run_command,
            "node",
            "trust-disk",
            cluster.get_address(0),
            "--accept-data-loss",
            nodes=[0, 2],
        )
        log_step(
            "trust-disk exits with", result.returncode, (result.stdout + result.stderr).strip()
        )
        if "cannot be trusted" in result.stderr:
            return False, "trust-disk refuses the disk"
        assert result.returncode == 0
        async with tandemlog.connect(cluster.get_addresses([0, 2])) as writer:
            next_offset = (await writer.stat(STREAM)).next_offset
            await append_texts(writer, "third", 25)
        try:
            record = await asyncio.wait_for(anext(follow), 20)
        except tandemlog.TandemError as error:
            return False, f"the follow ends with {error.code.name}"
        return (
            record.text != "third-0",
            f"the next offset went from 30 to {next_offset}, and the follow continues "
            f"without an error at {record.text!r}",
        )


run_scenario(run)
