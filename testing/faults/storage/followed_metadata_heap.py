"""Follows of streams that have metadata must not exhaust the heap of the nodes.

It gives each of --streams streams one record and 4,000 bytes of metadata, and then follows a third
of them through each node. The nodes have default settings and --ram of memory.
--cursors N gives each stream N cursors instead of metadata.
--control stores the same bytes in the record, and sets neither metadata nor cursors.
"""

import asyncio
import sys
import time

sys.path.insert(0, "testing/faults/rigs")
from disks import IS_CONTROL, Cluster, initialize_cluster, log_step, run_scenario, tandemlog


def get_option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


STREAM_COUNT = get_option("--streams", 80_000)
CURSOR_COUNT = get_option("--cursors", 0)
VALUE = "v" * get_option("--bytes", 20 * CURSOR_COUNT or 4000)
BATCH_SIZE = 50
OBSERVATION_SECONDS = 45


async def create_streams(client, streams):
    async def commit_batches(start_indexes):
        for start_index in start_indexes:
            transaction = tandemlog.Transaction(ordered=False)
            for stream in streams[start_index : start_index + BATCH_SIZE]:
                if IS_CONTROL:
                    transaction.append(stream, VALUE)
                elif CURSOR_COUNT:
                    transaction.append(stream, "started")
                    for index in range(CURSOR_COUNT):
                        transaction.set_cursor(stream, f"consumer-{index}", 1)
                else:
                    transaction.append(stream, "started").set_metadata(stream, {"task": VALUE})
            await client.commit(transaction, timeout=90)
            await asyncio.sleep(len(VALUE) / 40_000)

    start_indexes = iter(range(0, len(streams), BATCH_SIZE))
    await asyncio.gather(*(commit_batches(start_indexes) for _ in range(4)))


def list_exited_nodes(cluster):
    return [node for node in range(cluster.size) if not cluster.is_running(node)]


async def run_case():
    cluster = Cluster(max_ram=get_option("--ram", "400m"))
    cluster.start_nodes(0, 1, 2)
    cluster.cluster_id = initialize_cluster(cluster.run_command, 3, "--partitions", "6")
    assert cluster.wait_healthy(), "the new cluster is not healthy"
    streams = [f"agent-{index}" for index in range(STREAM_COUNT)]
    client = tandemlog.Client(cluster.get_addresses())
    await client.wait_connected()
    await create_streams(client, streams)
    assert not list_exited_nodes(cluster), "a node exited before the first follow"
    log_step("created", STREAM_COUNT, "streams")

    readers = [tandemlog.Client(cluster.get_address(node), pin_gateway=True) for node in range(3)]
    follow_sets = [
        reader.follow_many(streams[node::3], tandemlog.Position.tail())
        for node, reader in enumerate(readers)
    ]
    opening = asyncio.gather(
        *(follows.wait_opened() for follows in follow_sets), return_exceptions=True
    )
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline and len(list_exited_nodes(cluster)) < 2:
        await asyncio.sleep(3)
        pool_mib = [
            int(cluster.get_metrics(node).get("tandem_memory_pool_used_bytes", 0)) >> 20
            for node in range(3)
        ]
        log_step(
            "opened:", opening.done(), "pool MiB:", pool_mib, "exited:", list_exited_nodes(cluster)
        )
    exited_nodes = list_exited_nodes(cluster)
    heap_errors = [node for node in range(3) if "OutOfMemoryError" in cluster.read_output(node)]
    if exited_nodes or heap_errors:
        return True, (
            f"{STREAM_COUNT} follows made nodes {exited_nodes} exit;"
            f" nodes {heap_errors} report OutOfMemoryError"
        )
    try:
        await client.commit(tandemlog.Transaction().append(streams[0], "probe"), timeout=20)
        record = await asyncio.wait_for(anext(follow_sets[0]), 20)
    except (tandemlog.TandemError, TimeoutError) as error:
        return True, f"with {STREAM_COUNT} follows, a commit or its delivery failed: {error!r}"
    assert record.text == "probe"
    return False, f"all nodes run with {STREAM_COUNT} follows, and a new record is delivered"


run_scenario(run_case)
