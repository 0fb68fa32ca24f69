"""A prefix follow from `tail` must deliver every record of the streams that are created later.

Two of five nodes are down, so at least one partition has no majority. A Python client and the
command then follow a prefix from `tail`, and each delivers a new stream. A writer goes on creating
streams with two records on the available partitions. Meanwhile each running node pauses for 3 s in
turn. With --control, the follows open before the two nodes are killed.
"""

import asyncio
import itertools
import json
import signal

from lead_rig import (
    FIRST_PORT,
    IS_CONTROL,
    TANDEM,
    Cluster,
    get_partition,
    log_step,
    run_scenario,
    wait_for,
)

import tandemlog
from tandemlog import Position, Transaction

PARTITION_COUNT = 10


def choose_outage(cluster):
    """Returns two nodes that leave the controller a majority, and the partitions that need them."""
    status = json.loads(cluster.run_command("status", "--json", "--partitions").stdout)
    indexes = {
        node["id"]: int(node["address"].split(":")[1]) - FIRST_PORT for node in status["nodes"]
    }
    replicas = {
        partition["id"]: {indexes[node_id] for node_id in partition["replicas"]}
        for partition in status["partitions"]
    }
    for pair in map(set, itertools.combinations(range(5), 2)):
        lost = [partition for partition in range(PARTITION_COUNT) if pair <= replicas[partition]]
        if lost:
            return pair, lost
    raise AssertionError(f"no pair of nodes fits the replicas {replicas}")


async def collect_python(follow, received, errors):
    while True:
        try:
            async for record in follow:
                received.add((record.stream, record.offset))
            return
        except tandemlog.TandemError as error:
            errors.append(str(error))


async def collect_lines(reader, received):
    while line := await reader.readline():
        event = json.loads(line)
        if "offset" in event:
            received.add((event["stream"], event["offset"]))


async def scenario():
    cluster = Cluster(5, java_options="-XX:MaxRAM=600m").form_cluster(PARTITION_COUNT)
    down_nodes, lost_partitions = choose_outage(cluster)
    names = (
        name
        for name in (f"job/{index}" for index in itertools.count())
        if get_partition(name, PARTITION_COUNT) not in lost_partitions
    )
    running_nodes = sorted(set(range(5)) - down_nodes)
    servers = cluster.get_addresses(running_nodes)
    received, errors = {"Python": set(), "command": set()}, []
    if not IS_CONTROL:
        cluster.kill_nodes(*down_nodes)
        await asyncio.sleep(4)
    async with (
        tandemlog.connect(servers) as writer,
        tandemlog.connect(servers) as reader,
    ):
        follow = reader.follow_prefix("job/", Position.tail())
        tasks = [asyncio.create_task(collect_python(follow, received["Python"], errors))]
        command = await asyncio.create_subprocess_exec(
            *(TANDEM, "follow", "--servers", servers, "--prefix", "job/"),
            *("--from", "tail", "--json"),
            stdout=asyncio.subprocess.PIPE,
        )
        try:
            tasks.append(asyncio.create_task(collect_lines(command.stdout, received["command"])))
            for _ in range(40):
                name = next(names)
                await writer.commit(Transaction().append(name, "probe"))
                if await wait_for(
                    lambda name=name: all((name, 0) in seen for seen in received.values()), 1
                ):
                    break
            else:
                raise AssertionError("a follow delivers no new stream")
            log_step(f"both follows have delivered the new stream {name}")
            if IS_CONTROL:
                cluster.kill_nodes(*down_nodes)
            await asyncio.sleep(4)
            expected = set()

            async def create_stream(name):
                await writer.commit(Transaction().append(name, "first").append(name, "second"))
                expected.update({(name, 0), (name, 1)})

            writes = []
            for index in range(1500):
                writes.append(asyncio.create_task(create_stream(next(names))))
                if index % 500 in (100, 400):
                    signal_number = signal.SIGSTOP if index % 500 == 100 else signal.SIGCONT
                    cluster.signal_nodes(signal_number, running_nodes[index // 500])
                await asyncio.sleep(0.01)
            await asyncio.gather(*writes)
            cluster.start_nodes(*down_nodes)
            await asyncio.wait_for(follow.wait_opened(), 60)
            await wait_for(lambda: all(expected <= seen for seen in received.values()), 15)
        finally:
            command.kill()
        missing = {name: len(expected - seen) for name, seen in received.items()}
        log_step("first skipped records in Python:", sorted(expected - received["Python"])[:4])
        follow.close()
    return any(missing.values()), (
        f"of {len(expected)} records in streams created later, the follows skipped {missing},"
        f" with {len(errors)} errors in Python"
    )


run_scenario(scenario)
