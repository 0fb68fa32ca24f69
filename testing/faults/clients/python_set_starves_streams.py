"""One conversation in a Python FollowSet keeps the set from yielding any other stream's records.

The host answers each record of "chat" and then works for 200 ms. Its partner, on another client,
sends the next message as soon as it has the answer. Ten other streams of the set get one record
each. --control makes the partner send two records at a time.
"""

import asyncio
import time

import rig

import tandemlog
from tandemlog import Transaction

DURATION_SECONDS = 20
QUIET_STREAMS = [f"quiet-{index}" for index in range(10)]


async def run_partner(client):
    with client.follow("partner") as answers:
        while True:
            transaction = Transaction()
            if rig.IS_CONTROL:
                transaction.append("chat", "remark")
            await client.commit(transaction.append("chat", "question"))
            await anext(answers)


async def write_quiet_streams(client, commit_times):
    await asyncio.sleep(2)
    for stream in QUIET_STREAMS:
        await client.commit(Transaction().append(stream, "input"))
        commit_times[stream] = time.monotonic()


async def run_host(servers):
    commit_times, delays, chat_count = {}, {}, 0
    async with tandemlog.connect(servers) as host, tandemlog.connect(servers) as other:
        with host.follow_many(["chat", *QUIET_STREAMS]) as records:
            await records.wait_opened()
            partner = asyncio.create_task(run_partner(other))
            writer = asyncio.create_task(write_quiet_streams(other, commit_times))
            deadline = time.monotonic() + DURATION_SECONDS
            async for record in records:
                now = time.monotonic()
                if now > deadline:
                    break
                if record.stream != "chat":
                    delays[record.stream] = now - commit_times.get(record.stream, now)
                elif record.text == "question":
                    chat_count += 1
                    await host.commit(Transaction().append("partner", "answer"))
                    await asyncio.sleep(0.2)
            partner.cancel()
            await writer
    late_count = sum(delays.get(stream, DURATION_SECONDS) > 5 for stream in QUIET_STREAMS)
    return late_count > 0, (
        f"in {DURATION_SECONDS} s the set yielded {chat_count} questions of one stream, and"
        f" {len(delays)} of the {len(commit_times)} acknowledged records of the other streams;"
        f" {late_count} waited for over 5 s"
    )


rig.run_scenario(lambda: asyncio.run(run_host(rig.Cluster(1).initialize().get_addresses())))
