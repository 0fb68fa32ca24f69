"""In a partial outage, a prefix follow omits streams of partitions that are available.

Two of five nodes die under two-stream exchanges on agent/. A prefix follow of job/ then opens.
No job stream is in a transaction in doubt, and a follow by name delivers all of them at once.
--group shows that a consumer group's host that joins then takes inboxes, and does not serve them.
--control ends the exchanges before the nodes die, so that no transaction is in doubt.
"""

import asyncio
import contextlib
import sys

from outage_rig import PartialOutage
from rigs.common import log_step
from rigs.loopback import IS_CONTROL, enter_network_namespace, run_scenario

from tandemlog import Transaction

TIMEOUT_SECONDS = 30


async def collect_streams(follow, expected_count):
    """Returns the streams of which `follow` yields a record within TIMEOUT_SECONDS."""
    streams = set()
    with follow, contextlib.suppress(TimeoutError):
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while len(streams) < expected_count:
                streams.add((await anext(follow)).stream)
    return streams


async def count_handled(client, names, handled, text):
    """Appends `text` to each of `names`, and returns how many of those inputs the group handles."""
    await asyncio.gather(*(client.commit(Transaction().append(name, text)) for name in names))
    for _ in range(TIMEOUT_SECONDS):
        await asyncio.sleep(1)
        if all((name, text) in handled for name in names):
            break
    return sum((name, text) in handled for name in names)


async def run_group_case(outage, client, names):
    streams = [f"consumer-groups/group-{index}/members/job/" for index in range(20)]
    group = (await outage.select_available(client, streams))[0].split("/")[1]
    handled = set()

    async def handle_input(record, _transaction):
        handled.add((record.stream, record.text))

    hosts = [outage.create_client().consume("job/", group=group, handler=handle_input)]
    await hosts[0].wait_joined()
    await outage.kill_nodes(has_load=not IS_CONTROL)
    assert await count_handled(client, names, handled, "one host") == len(names)
    log_step("one host handles the inputs of all", len(names), "inboxes during the outage")
    hosts.append(outage.create_client().consume("job/", group=group, handler=handle_input))
    await asyncio.sleep(5)
    assert hosts[0].host_count == 2, "the second host has not joined"
    count = await count_handled(client, names, handled, "two hosts")
    return count < len(names), f"after a second host joined, {count} of {len(names)} were handled"


async def run_case():
    outage = PartialOutage()
    client = outage.create_client()
    names = await outage.select_available(client, [f"job/{index}" for index in range(200)])
    await asyncio.gather(*(client.commit(Transaction().append(name, "old")) for name in names))
    if "--group" in sys.argv:
        return await run_group_case(outage, client, names)
    await outage.kill_nodes(has_load=not IS_CONTROL)
    await asyncio.gather(*(client.commit(Transaction().append(name, "new")) for name in names))
    by_name = await collect_streams(client.follow_many(names), len(names))
    assert len(by_name) == len(names), "the follow by name is incomplete"
    log_step("commits and follows by name work on all", len(names), "streams")
    by_prefix = await collect_streams(client.follow_prefix("job/"), len(names))
    return len(by_prefix) < len(names), (
        f"the prefix follow delivered {len(by_prefix)} of the {len(names)} streams of available "
        f"partitions within {TIMEOUT_SECONDS} s"
    )


enter_network_namespace()
run_scenario(run_case)
