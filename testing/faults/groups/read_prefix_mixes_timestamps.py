"""A read by prefix takes the ends of the streams from one timestamp, and their starts from a later
one.

--mode cursor: a consumer group passes 8 tasks around 8 inboxes. Each reply moves the position and
appends the task to the next inbox in one transaction, so exactly 8 inputs wait at any timestamp.
A read from cursor:hosts must return 8 records.
--mode trim: each transaction appends a summary to a stream and trims its earlier records, so each
of 8 streams has exactly one record at any timestamp. A read must return 8 records.
It reads through Python, HTTP and the command. --control names the 8 streams instead of the prefix.
"""

import asyncio
import collections
import json

from group_rig import (
    IS_CONTROL,
    Cluster,
    count_records,
    get_option,
    log_step,
    run_scenario,
    send_inputs,
)

import tandemlog

MODE = get_option("--mode", "cursor")
STREAMS = [f"inbox/{index}" for index in range(8)]
START = "cursor:hosts" if MODE == "cursor" else "earliest"


async def forward_task(record, reply):
    reply.append(STREAMS[(STREAMS.index(record.stream) + 1) % len(STREAMS)], record.data)


async def write_summaries(client, stream):
    for offset in range(1, 1_000_000):
        await client.commit(tandemlog.Transaction().append(stream, "summary").trim(stream, offset))


async def count_with_python(client):
    start = (
        tandemlog.Position.cursor("hosts") if MODE == "cursor" else tandemlog.Position.earliest()
    )
    records = client.read(STREAMS, start) if IS_CONTROL else client.read_prefix("inbox/", start)
    return len([record async for record in records])


def count_with_http(cluster):
    query = "&".join(f"stream={stream}" for stream in STREAMS) if IS_CONTROL else "prefix=inbox/"
    body = cluster.send_http(0, "GET", f"/v1/read?{query}&from={START}")
    assert body is not None, "the HTTP read has failed"
    return sum("offset" in json.loads(line) for line in body.splitlines())


def count_with_command(cluster):
    result = cluster.run_command(
        "read", *(STREAMS if IS_CONTROL else ["--prefix", "inbox/"]), "--from", START
    )
    assert result.returncode == 0, result.stderr
    return len(result.stdout.splitlines())


async def run_case():
    cluster = Cluster(3).form_cluster(6)
    servers = cluster.get_addresses()
    async with tandemlog.connect(servers) as writer, tandemlog.connect(servers) as reader:
        await send_inputs(writer, [(stream, "task", "source") for stream in STREAMS])
        if MODE == "cursor":
            member = writer.consume("inbox/", group="hosts", handler=forward_task)
            await member.wait_joined()
            tasks = [asyncio.create_task(member)]
        else:
            tasks = [asyncio.create_task(write_summaries(writer, stream)) for stream in STREAMS]
        await asyncio.sleep(3)
        counts = {
            "Python": [await count_with_python(reader) for _ in range(100)],
            "HTTP": [await asyncio.to_thread(count_with_http, cluster) for _ in range(100)],
            "command": [await asyncio.to_thread(count_with_command, cluster) for _ in range(5)],
        }
        assert await count_records(reader, "inbox/") > 200, "the writer has made no progress"
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    for interface, values in counts.items():
        log_step(interface, "reads by record count:", sorted(collections.Counter(values).items()))
    wrong_counts = {name: sum(value != 8 for value in values) for name, values in counts.items()}
    return any(wrong_counts.values()), "reads without exactly 8 records: " + ", ".join(
        f"{wrong_counts[name]} of {len(values)} ({name})" for name, values in counts.items()
    )


run_scenario(run_case)
