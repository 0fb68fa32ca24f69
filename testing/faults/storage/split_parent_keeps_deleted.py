"""A node that dies during a split must not keep the other nodes from erasing deleted records.

It starts a split of each partition, 40 ms apart, and kills one node among them. It then deletes
every stream, and searches the data directories of the running nodes after `erase-deadline`.
--control kills the node after the splits have finished.
"""

import asyncio
import os
import re
import sys

sys.path.insert(0, "testing/faults/rigs")
from disks import IS_CONTROL, Cluster, initialize_cluster, log_step, run_scenario, tandemlog

PARTITION_COUNT = 24
STREAM_COUNT = 480
DEADLINE_SECONDS = 30
MARKER = re.compile(rb"SECRET-(\d+)-")


def find_markers(cluster, node):
    markers = set()
    for path in cluster.get_data_directory(node).rglob("*"):
        try:
            markers.update(MARKER.findall(path.read_bytes()))
        except OSError:
            continue
    return markers


async def request_split(client, partition):
    while True:
        try:
            return await client.run_admin_command("split", {"partition": partition})
        except tandemlog.TandemError as error:
            if not error.is_retryable:
                raise
            await asyncio.sleep(0.05)


async def run_case():
    cluster = Cluster(server_options=["--erase-deadline", f"{DEADLINE_SECONDS}s"])
    cluster.start_nodes(0, 1, 2)
    cluster.cluster_id = initialize_cluster(
        cluster.run_command, 3, "--partitions", str(PARTITION_COUNT)
    )
    assert cluster.wait_healthy(), "the new cluster is not healthy"
    controller_id = cluster.get_status()["controller"]["leader"]
    victim = next(node for node in (2, 1) if cluster.get_node_status(node)["id"] != controller_id)
    survivors = [node for node in range(3) if node != victim]
    client = tandemlog.Client(
        cluster.get_addresses(survivors), compression="none", pin_gateway=True
    )
    streams = [f"user-{index}" for index in range(STREAM_COUNT)]
    for index, stream in enumerate(streams):
        data = b"SECRET-%d-" % index + os.urandom(1000)
        await client.commit(tandemlog.Transaction().append(stream, data))

    requests = []
    for partition in range(PARTITION_COUNT):
        requests.append(asyncio.ensure_future(request_split(client, partition)))
        await asyncio.sleep(0.04)
    if IS_CONTROL:
        for partition in range(PARTITION_COUNT):
            while not (await request_split(client, partition))["done"]:
                await asyncio.sleep(0.2)
    cluster.kill_nodes(victim)
    await asyncio.gather(*requests)
    await asyncio.sleep(5)

    assert await client.delete_prefix("user-") == STREAM_COUNT
    log_step("deleted", STREAM_COUNT, "streams")
    await asyncio.sleep(2 * DEADLINE_SECONDS)
    counts = [len(find_markers(cluster, node)) for node in survivors]
    status = cluster.get_status(survivors[0])
    erasures = [cluster.get_node_status(node).get("erasure") for node in survivors]
    log_step("warnings:", status["warnings"])
    log_step("erasure:", erasures)
    verdict = (
        f"{2 * DEADLINE_SECONDS} s after the deletes, with a deadline of {DEADLINE_SECONDS} s,"
        f" the running nodes hold {counts} of {STREAM_COUNT} deleted records"
    )
    return any(counts), verdict


run_scenario(run_case)
