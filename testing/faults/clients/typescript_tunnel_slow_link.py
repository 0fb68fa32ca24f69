"""A TypeScript client behind a WebSocket reconnects for ever on a link of 160 kbit/s.

A stream has 300 records of 1,000 bytes. A client follows it through a proxy that forwards 20,000
bytes a second, so the records should take about 17 s. --control uses the native port through the
same proxy. Node.js 20 needs --experimental-websocket, which later versions accept too.
"""

import asyncio
import contextlib
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, "testing/faults/rigs")
from servers import BASE_PORT, HTTP_PORT_OFFSET, IS_CONTROL, Servers, run_scenario

CLIENT_MODULE = Path("clients/typescript/dist/src/node.js").resolve()
PROXY_PORT = BASE_PORT + 20
BYTES_PER_SECOND = 20_000
RECORD_COUNT = 300
TIMEOUT_SECONDS = 45
PROGRAM = f"""
import {{ connect }} from "{CLIENT_MODULE.as_uri()}";
const client = await connect(process.argv[1]);
let count = 0;
function finishProgram() {{
  console.log(count);
  process.exit(0);
}}
setTimeout(finishProgram, {TIMEOUT_SECONDS * 1000});
for await (const record of client.follow("log")) if (++count === {RECORD_COUNT}) finishProgram();
"""


async def forward_bytes(reader, writer, bytes_per_second=None):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(1400):
            writer.write(data)
            await writer.drain()
            if bytes_per_second:
                await asyncio.sleep(len(data) / bytes_per_second)


async def follow_through_proxy():
    """Returns the number of received records, and the number of connections."""
    connections = []

    async def serve_connection(reader, writer):
        connections.append(writer)
        port = BASE_PORT + (0 if IS_CONTROL else HTTP_PORT_OFFSET)
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(
            forward_bytes(reader, node_writer),
            forward_bytes(node_reader, writer, BYTES_PER_SECOND),
        )

    await asyncio.start_server(serve_connection, "127.0.0.1", PROXY_PORT)
    address = f"{'' if IS_CONTROL else 'ws://'}127.0.0.1:{PROXY_PORT}"
    options = ["--experimental-websocket", "--no-warnings", "--input-type=module"]
    client = await asyncio.create_subprocess_exec(
        "node", *options, "--eval", PROGRAM, address, stdout=subprocess.PIPE
    )
    output, _ = await client.communicate()
    return int(output), len(connections)


def run_case():
    sources = Path("clients/typescript/src").rglob("*.ts")
    source_time = max(path.stat().st_mtime for path in sources)
    if not CLIENT_MODULE.exists() or CLIENT_MODULE.stat().st_mtime < source_time:
        subprocess.run(["bin/build-typescript"], check=True, timeout=120)
    servers = Servers()
    servers.form_cluster(range(3))
    lines = [
        {"appends": [{"stream": "log", "data": os.urandom(500).hex()}]} for _ in range(RECORD_COUNT)
    ]
    assert all(result["status"] == "committed" for result in servers.commit_transactions(0, lines))
    record_count, connection_count = asyncio.new_event_loop().run_until_complete(
        follow_through_proxy()
    )
    return record_count < RECORD_COUNT, (
        f"the follow got {record_count} of {RECORD_COUNT} records within {TIMEOUT_SECONDS} s, "
        f"on {connection_count} connections"
    )


run_scenario(run_case)
