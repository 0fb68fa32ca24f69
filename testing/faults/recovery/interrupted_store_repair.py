#!/usr/bin/env python3
"""A node is killed while it repairs its store, and the damaged `store` directory is deleted before
the next start.

The start takes the incomplete `store.new` for a finished repair, and the node keeps its proofs.
--control also deletes `store.new`.
"""

from rig import (
    IS_CONTROL,
    Cluster,
    asyncio,
    os,
    read_data,
    run_scenario,
    shutil,
    tandemlog,
    time,
    wait_until,
)

STREAM_COUNT = 120_000
STREAMS_PER_TRANSACTION = 500


async def run():
    cluster = Cluster(3, ["--store-memory", "16MiB"], max_ram="1g").form_cluster(
        "--partitions", "3"
    )
    streams = [os.urandom(50).hex() for _ in range(STREAM_COUNT)]
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for start_index in range(0, STREAM_COUNT, STREAMS_PER_TRANSACTION):
            transaction = tandemlog.Transaction()
            for stream in streams[start_index : start_index + STREAMS_PER_TRANSACTION]:
                transaction.append(stream, "acknowledged")
            await client.commit(transaction)
        node_id = cluster.get_status()["partitions"][0]["leader"]
        node = next(node for node in range(3) if cluster.get_node_status(node)["id"] == node_id)
        cluster.stop_nodes(node)

        contents = cluster.get_data_directory(node) / "tandem"
        table = max((contents / "store").glob("*.sst"), key=lambda path: path.stat().st_size)
        with table.open("r+b") as file:
            file.seek(table.stat().st_size * 3 // 4)
            file.write(bytes(128 << 10))
        cluster.start_nodes(node)
        deadline = time.monotonic() + 40
        while len(list((contents / "store.new").glob("*.sst"))) < 2:
            assert time.monotonic() < deadline, "the node has not begun to copy its store"
            time.sleep(0.001)
        cluster.kill_nodes(node)
        assert (contents / "store.new").exists() and not (contents / "store.damaged").exists(), (  # noqa: PT018
            "the repair has finished"
        )
        shutil.rmtree(contents / "store")
        if IS_CONTROL:
            shutil.rmtree(contents / "store.new")

        cluster.start_nodes(node)
        assert await asyncio.to_thread(cluster.wait_verified_leader, node), (
            "the node is not verified"
        )
        assert await asyncio.to_thread(
            wait_until, lambda: cluster.get_status()["partitions"][0]["leader"] == node_id, 30
        )
        state = cluster.get_status()["state"]
        missing_streams = set(streams) - {summary.name async for summary in client.list_streams("")}
        verdict = (
            f"{len(missing_streams)} of {STREAM_COUNT} streams are missing; the cluster is {state}"
        )
        for stream in sorted(missing_streams)[:1]:
            verdict += (
                f"; one of them has next offset {(await client.stat(stream)).next_offset}, reads "
                f"as {await read_data(client, stream)}"
            )
            try:
                result = await client.commit(
                    tandemlog.Transaction().append(stream, "second", expected_offset=0), timeout=10
                )
                verdict += f", and acknowledges another record at offset {result.offsets[0]}"
            except tandemlog.TandemError as error:
                verdict += f", and a commit gets {error.code.name}"
            await asyncio.sleep(5)
            exited_nodes = [node for node in range(3) if not cluster.is_running(node)]
            cluster.start_nodes(*exited_nodes)
            await asyncio.sleep(15)
            verdict += (
                f"; {len(exited_nodes)} intact nodes then exit, and "
                f"{sum(not cluster.is_running(node) for node in range(3))} exit again "
                f"after a restart"
            )
        return missing_streams, verdict


run_scenario(run)
