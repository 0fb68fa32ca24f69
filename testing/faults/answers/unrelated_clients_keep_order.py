"""A commit follows another client's commit on a shared stream, and what that client saw.

One `tandem commit` process appends to a stream of one partition, and then to a stream of another.
A second process then appends to the latter, and the three timestamps must ascend. With --http, the
clients are HTTP callers at two nodes, which pass no timestamp. The trigger is a leader change by
`node drain --leaders-only` and its `--cancel`. --control changes no leader.
--strict leaves out the commit on the shared stream, and still requires the order.
"""

import asyncio
import json
import sys
import time

from rig import IS_CONTROL, TANDEM, Cluster, run_scenario

import tandemlog

DURATION_SECONDS = 20


async def start_command(cluster: Cluster) -> asyncio.subprocess.Process:
    return await asyncio.create_subprocess_exec(
        *(TANDEM, "commit", "--servers", cluster.get_addresses()),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
    )


async def commit_line(command: asyncio.subprocess.Process, stream: str) -> int:
    """Returns the commit's timestamp."""
    command.stdin.write(json.dumps({"appends": [{"stream": stream, "data": "x"}]}).encode() + b"\n")
    return int(json.loads(await command.stdout.readline())["timestamp"])


async def change_leaders(cluster: Cluster, node_id: int) -> None:
    operator = tandemlog.Client(cluster.get_addresses())
    while not IS_CONTROL:
        for is_cancel in False, True:
            await asyncio.sleep(0.7)
            arguments = {"node": node_id, "leaders_only": True, "cancel": is_cancel}
            await operator.run_admin_command("drain", arguments)


async def run_test() -> tuple[bool, str]:
    cluster = Cluster().form_cluster(3)
    leaders = [partition["leader"] for partition in cluster.get_status()["partitions"]]
    other_partition = next(index for index, leader in enumerate(leaders) if leader != leaders[0])
    (cause,) = cluster.find_names("cause", 0)
    (effect,) = cluster.find_names("effect", other_partition)
    commands = [await start_command(cluster) for _ in range(0 if "--http" in sys.argv else 2)]

    async def commit_record(client_index: int, stream: str) -> int:
        if commands:
            return await commit_line(commands[client_index], stream)
        transaction = {"appends": [{"stream": stream, "data": "x"}]}
        _, result = await asyncio.to_thread(cluster.post_commit, client_index, transaction)
        return int(result["timestamp"])

    changer = asyncio.create_task(change_leaders(cluster, leaders[0]))
    round_count = inversion_count = 0
    deadline = time.monotonic() + DURATION_SECONDS
    try:
        while time.monotonic() < deadline:
            cause_timestamp = await commit_record(0, cause)
            timestamps = [cause_timestamp]
            if "--strict" not in sys.argv:
                timestamps.append(await commit_record(0, effect))
            timestamps.append(await commit_record(1, effect))
            inversion_count += timestamps != sorted(set(timestamps))
            round_count += 1
    finally:
        changer.cancel()
        for command in commands:
            command.kill()
            await command.wait()
    return inversion_count > 0, f"{inversion_count} of {round_count} rounds are inverted"


run_scenario(run_test)
