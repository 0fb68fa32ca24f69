"""A quota that was removed long ago must not make a TypeScript client drop a sender's backlog.

One sender commits 1,000 records of 40 KB through a link of 1 MB/s, so the later calls pass their
timeout of 30 s. A quota refuses records in the first 2 s, and is then removed. The guide says that
the client goes on trying after a timeout. --control sets no quota.
"""

import asyncio
from collections import Counter

from group_rig import (
    FIRST_PORT,
    IS_CONTROL,
    Cluster,
    count_records,
    run_scenario,
    tandemlog,
    wait_for,
)

RECORD_COUNT = 1000
PROGRAM = """
const { connect } = await import(process.cwd() + "/clients/typescript/dist/src/node.js");
const client = await connect(process.argv[1]);
console.log("connected");
for (let index = 0; index < %d; index++)
  client.append("log/1", "x".repeat(40000))
    .then(() => "committed", (error) => error.code).then(console.log);
"""


async def forward_bytes(reader, writer, bytes_per_second):
    while data := await reader.read(16384):
        writer.write(data)
        await asyncio.sleep(len(data) / bytes_per_second)


async def relay_connection(reader, writer):
    node_reader, node_writer = await asyncio.open_connection("127.0.0.1", FIRST_PORT)
    await asyncio.gather(
        forward_bytes(reader, node_writer, 1e6), forward_bytes(node_reader, writer, 1e9)
    )


async def run_case():
    cluster = Cluster(1).form_cluster()
    await asyncio.start_server(relay_connection, "127.0.0.1", FIRST_PORT + 30)
    async with tandemlog.connect(cluster.get_addresses()) as client:
        if not IS_CONTROL:
            await client.run_admin_command("quota", {"prefix": "log/", "record_rate": 5})
            await asyncio.sleep(2)
        arguments = (
            "--input-type=module",
            "-e",
            PROGRAM % RECORD_COUNT,
            f"127.0.0.1:{FIRST_PORT + 30}",
        )
        writer = await asyncio.create_subprocess_exec(
            "node", *arguments, stdout=asyncio.subprocess.PIPE
        )
        await writer.stdout.readline()
        await asyncio.sleep(2)
        if not IS_CONTROL:
            await client.run_admin_command("quota", {"prefix": "log/", "remove": True})

        async def is_stored():
            return await count_records(client, "log/") == RECORD_COUNT

        await wait_for(is_stored, 75, 1)
        writer.kill()
        results = Counter((await writer.stdout.read()).decode().split())
        stored_count = await count_records(client, "log/")
    return results[
        "QUOTA_EXCEEDED"
    ], f"{stored_count} of {RECORD_COUNT} records are stored; results {dict(results)}"


run_scenario(run_case)
