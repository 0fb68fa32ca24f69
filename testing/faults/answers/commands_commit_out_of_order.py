"""A command's commit must be ordered after one that another command has reported before.

Two `tandem commit` processes get a line in turn, for streams of different partitions. The trigger
is a leader change by `node drain --leaders-only` and its `--cancel`. --control gives both lines to
one process.
"""

import asyncio
import json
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
    while True:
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
    commands = [await start_command(cluster) for _ in range(1 if IS_CONTROL else 2)]
    changer = asyncio.create_task(change_leaders(cluster, leaders[0]))
    pair_count = inversion_count = 0
    deadline = time.monotonic() + DURATION_SECONDS
    try:
        while time.monotonic() < deadline:
            cause_timestamp = await commit_line(commands[0], cause)
            inversion_count += await commit_line(commands[-1], effect) < cause_timestamp
            pair_count += 1
    finally:
        changer.cancel()
        for command in commands:
            command.kill()
            await command.wait()
    return inversion_count > 0, f"{inversion_count} of {pair_count} pairs have inverted timestamps"


run_scenario(run_test)
