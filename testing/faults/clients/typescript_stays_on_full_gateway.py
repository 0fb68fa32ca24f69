"""A TypeScript client stays on a node without memory for its follows, which then get no records.

Each of three nodes has `follow-memory` for about 8,000 follows. A pinned client holds 7,500 on the
leader of a placement key, and the other two nodes have none. A client with that key opens 3,000.
Each follow must get its record in 45 s. --control uses the Python client.
"""

import asyncio
import time

import client_rig as rig

import tandemlog

PLACEMENT_KEY = "k1"
STREAMS = [f"inbox/{index:05}" for index in range(3000)]
TIMEOUT_SECONDS = 45
PROGRAM = """
const client = await connect(input.addresses, { placementKey: input.placementKey });
for await (const event of client.followPrefix("inbox/")) {
  if (event.type === "record") printEvent({ stream: event.stream, gateway: client.gatewayAddress });
}
"""


async def follow_in_python(addresses, events):
    async with tandemlog.connect(addresses, placement_key=PLACEMENT_KEY) as client:
        async for record in client.follow_prefix("inbox/"):
            events.append({"stream": record.stream, "gateway": client.gateway_address})


async def run_clients(servers):
    addresses = servers.get_addresses(range(3))
    async with tandemlog.connect(addresses, placement_key=PLACEMENT_KEY) as writer:
        await asyncio.gather(
            *(writer.commit(tandemlog.Transaction().append(name, "value")) for name in STREAMS)
        )
        leader_address = writer.gateway_address
    async with tandemlog.connect(leader_address, pin_gateway=True) as other:
        await other.follow_many([f"agent-{index:05}" for index in range(7500)]).wait_opened()
        if rig.IS_CONTROL:
            events = []
            task = asyncio.create_task(follow_in_python(addresses, events))  # noqa: RUF006, F841
        else:
            events = rig.start_node_program(
                PROGRAM, addresses=addresses, placementKey=PLACEMENT_KEY
            ).events
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while len(events) < len(STREAMS) and time.monotonic() < deadline:
            await asyncio.sleep(0.2)
        async with tandemlog.connect(addresses, placement_key=PLACEMENT_KEY) as probe:
            assert probe.gateway_address == leader_address, "the key's leader has changed"
        return len(events) < len(STREAMS), leader_address, list(events)


def run_case():
    servers = rig.Servers(["--follow-memory", "2MiB"])
    servers.form_cluster(range(3), "--partitions", "6")
    has_bug, leader_address, events = asyncio.run(run_clients(servers))
    assert events, "no follow got a record"
    return has_bug, (
        f"{len(events)} of {len(STREAMS)} follows got their record in {TIMEOUT_SECONDS} s;"
        f" the full "
        f"node is {leader_address}, and the last record came from {events[-1]['gateway']}"
    )


rig.run_scenario(run_case)
