"""One input or one clean-up ends the Java example host, or silently ends one of its agents.

Each case runs one AgentHost with two inboxes. --control uses a small text input and no trim or
delete.
"""

import asyncio
import random
import subprocess

import rig

import tandemlog
from tandemlog import Transaction

BINARY_INPUT = random.Random(1).randbytes(3 << 20)


async def send_input(client, inbox, data):
    await client.commit(Transaction(sender=f"caller-{inbox}").append(inbox, data))


async def run_case(client, servers, trigger):
    name = f"inbox-{trigger}"
    inbox, healthy_inbox = f"{name}-affected", f"{name}-healthy"
    await send_input(client, inbox, "first")
    if trigger == "trim" and not rig.IS_CONTROL:
        await client.trim(inbox, 1)
    inboxes = [inbox, healthy_inbox]
    host = rig.start_process(
        rig.get_java_command("io.tandemlog.examples.AgentHost", servers, name),
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    assert (await asyncio.to_thread(host.stdout.readline)).startswith("serving"), host.stderr.read()
    await asyncio.sleep(2)
    if trigger == "binary" and not rig.IS_CONTROL:
        await send_input(client, inbox, BINARY_INPUT)
    is_deleted = trigger == "delete" and not rig.IS_CONTROL
    if is_deleted:
        await client.delete(inbox)
    await asyncio.sleep(3)
    live_inboxes = [healthy_inbox] if is_deleted else inboxes
    for stream in live_inboxes:
        await send_input(client, stream, "last")
    await asyncio.sleep(8)
    unanswered = [
        stream
        for stream in live_inboxes
        if b"LAST" not in [record.data async for record in client.read(f"caller-{stream}")]
    ]
    exit_code = host.poll()
    host.kill()
    errors = [line for line in host.stderr.read().splitlines() if line and "WARNING" not in line]
    print(f"{name}: exit code {exit_code}, unanswered {unanswered}, stderr {errors[:1]}")
    return bool(unanswered)


async def run_cases(servers):
    async with tandemlog.connect(servers) as client:
        failures = await asyncio.gather(
            *(run_case(client, servers, trigger) for trigger in ("binary", "trim", "delete"))
        )
    return any(failures), f"{sum(failures)} of {len(failures)} hosts left a valid input unanswered"


rig.run_scenario(lambda: asyncio.run(run_cases(rig.Cluster(1).initialize().get_addresses())))
