"""Runs `node remove`, or with --drain `node drain`, for all nodes at once.

One command must succeed, and the others must be refused and have no effect.
The first argument is the node count: 4 (default) or 2. --control runs them in sequence.
"""

import asyncio
import sys
import time

from rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

import tandemlog

NODES = list(range(int(sys.argv[1]) if sys.argv[1:] and sys.argv[1].isdigit() else 4))
COMMAND = "drain" if "--drain" in sys.argv else "remove"
STREAMS = [f"stream-{index}" for index in range(40)]


async def send_commands(servers: Servers) -> list[object]:
    clients = [tandemlog.Client(servers.get_address(node), pin_gateway=True) for node in NODES]
    await asyncio.gather(*(client.run_admin_command("status") for client in clients))

    async def send_command(node: int) -> object:
        await asyncio.sleep(2 * node if IS_CONTROL else 0)
        return await clients[node].run_admin_command(COMMAND, {"node": servers.get_address(node)})

    return await asyncio.gather(*map(send_command, NODES), return_exceptions=True)


def check_commands() -> tuple[bool, str]:
    servers = Servers()
    servers.start_nodes(NODES, join=NODES[:3])
    servers.initialize(NODES, "--partitions", "8", "--replicas", "3")
    expected = servers.commit_exchanges(0, "before", 100, STREAMS)
    results = asyncio.run(send_commands(servers))
    log_step(results)
    time.sleep(10)
    refused_nodes = [node for node in NODES if isinstance(results[node], Exception)]
    gateway = (refused_nodes or NODES)[0]
    status = wait_until(lambda: servers.get_status(gateway), 20)
    active_count = sum(node["state"] == "up" for node in status["nodes"])
    voter_count = min(len(partition["replicas"]) for partition in status["partitions"])
    is_readable = servers.read_records(gateway, STREAMS) == expected
    return not (len(refused_nodes) == active_count == len(NODES) - 1 and is_readable), (
        f"{len(refused_nodes)} of {len(NODES)} commands were refused, and {active_count} nodes "
        f"are active; fewest voters: {voter_count}; readable: {is_readable}"
    )


run_scenario(check_commands)
