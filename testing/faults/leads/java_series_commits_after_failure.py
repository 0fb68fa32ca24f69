"""In the Java client, a series' second transaction commits although its first has definitely
failed.

One sender pipelines step 1 of a series, a transaction outside the series, and step 2. Step 1 gets
an ordinary CONFLICT from another client's contention. The link then delays the other two frames by
1.5 s, so step 1 times out and the client moves to another node. --control leaves out the
transaction in between.
"""

import asyncio
import contextlib
import subprocess

import rig

DELAY_SECONDS = 1.5
PROXY_PORTS = [rig.FIRST_PORT + rig.PROXY_PORT_OFFSET + node for node in range(3)]


class DelayingProxy:
    """Forwards frames unchanged, and pauses a client's connection after the frame of step 1."""

    def __init__(self):
        self.tasks = set()

    async def copy_frames(self, reader, writer):
        with contextlib.suppress(OSError, EOFError):
            while True:
                length = await reader.readexactly(4)
                body = await reader.readexactly(int.from_bytes(length, "big"))
                writer.write(length + body)
                if b"step 1" in body:
                    await asyncio.sleep(DELAY_SECONDS)
        writer.close()

    async def serve_connection(self, reader, writer):
        node_port = writer.get_extra_info("sockname")[1] - rig.PROXY_PORT_OFFSET
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", node_port)
        self.tasks.add(asyncio.create_task(self.copy_frames(reader, node_writer)))
        self.tasks.add(asyncio.create_task(self.copy_frames(node_reader, writer)))


async def run_java_client():
    proxy = DelayingProxy()
    for port in PROXY_PORTS:
        await asyncio.start_server(proxy.serve_connection, "127.0.0.1", port)
    command = rig.get_java_command(
        rig.SCRIPT_DIRECTORY / "SeriesSteps.java",
        ",".join(f"127.0.0.1:{port}" for port in PROXY_PORTS),
        f"127.0.0.1:{rig.FIRST_PORT}",
        not rig.IS_CONTROL,
    )
    java = rig.start_process(command, stdout=subprocess.PIPE)
    return (await asyncio.to_thread(java.communicate, timeout=120))[0]


def run_series():
    cluster = rig.Cluster(3).initialize("--partitions", "6")
    staged_count = violation_count = 0
    for line in asyncio.run(run_java_client()).splitlines():
        stream, first, second = line.split("\t")
        status, records = cluster.call_http(0, "/v1/read", {"streams": [stream]})
        assert status == 200, f"the read of {stream} has status {status}"
        texts = [record["data"] for record in records]
        print(f"step 1: {first}; step 2: {second}; stream: {texts}")
        if first.startswith("failed"):
            staged_count += 1
            violation_count += "step 2" in texts
    assert staged_count, "step 1 never failed"
    return violation_count > 0, (
        f"step 2 was stored without step 1 in {violation_count} of {staged_count} staged attempts"
    )


rig.run_scenario(run_series)
