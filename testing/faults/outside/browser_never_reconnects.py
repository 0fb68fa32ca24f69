"""A page in Chromium must reconnect soon after its network has been down for 20 s.

A TCP proxy between the page and the node closes every connection during the outage. The client has
`silenceTimeoutMs: 800`, or its default with --default, which measures 5 outages. A follow must go
on within 10 s of the end of each outage. With --control, each outage lasts 0.5 s.
"""

import asyncio
import subprocess
import sys
import time
from pathlib import Path

from outside_rig import IS_CONTROL, RESOURCES, Cluster, log_step, run_scenario

import tandemlog

IS_DEFAULT = "--default" in sys.argv
OUTAGE_SECONDS = 0.5 if IS_CONTROL else 20
MAX_WAIT_SECONDS = 35 if IS_DEFAULT else 90
PROXY_PORT = 13900


class Page:
    def __init__(self):
        script = Path(__file__).with_name("browser_follow.mjs")
        command = ["node", script, f"ws://127.0.0.1:{PROXY_PORT}", "0" if IS_DEFAULT else "800"]
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.origin = self.process.stdout.readline().strip()
        RESOURCES.append(self)

    def close(self):
        self.process.stdin.close()
        self.process.wait(20)


class Proxy:
    def __init__(self):
        self.is_down, self.writers, self.connection_count = False, [], 0

    async def handle_connection(self, reader, writer):
        async def copy_bytes(source, target):
            try:
                while data := await source.read(65536):
                    target.write(data)
            except OSError:
                pass
            target.close()

        self.connection_count += 1
        if self.is_down:
            writer.close()
            return
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", 13000)
        self.writers += [writer, node_writer]
        await asyncio.gather(copy_bytes(reader, node_writer), copy_bytes(node_reader, writer))


async def check_reconnect():
    if not Path("clients/typescript/dist/test/chromium.js").exists():
        subprocess.run(["bin/build-typescript"], check=True)
    page, proxy = Page(), Proxy()
    cluster = Cluster("cluster", 12000, size=1, options=["--http-allowed-origins", page.origin])
    cluster.form_cluster(1)
    await asyncio.start_server(proxy.handle_connection, "127.0.0.1", PROXY_PORT)
    print(file=page.process.stdin, flush=True)
    delays = []
    async with tandemlog.connect(cluster.get_addresses()) as client:
        echoes = aiter(client.follow("echo", 0))

        async def measure_echo(timeout_seconds):
            start_time = time.monotonic()
            await client.commit(tandemlog.Transaction().append("agent-1", "ping"))
            try:
                await asyncio.wait_for(anext(echoes), timeout_seconds)
            except TimeoutError:
                return None
            return round(time.monotonic() - start_time, 1)

        assert await measure_echo(40) is not None, "the page has not connected"
        while len(delays) < (5 if IS_DEFAULT else 1) and None not in delays:
            await asyncio.sleep(2)
            proxy.is_down = True
            for writer in proxy.writers:
                writer.close()
            await asyncio.sleep(OUTAGE_SECONDS)
            proxy.is_down, proxy.connection_count = False, 0
            delays.append(await measure_echo(MAX_WAIT_SECONDS))
            log_step(f"delay: {delays[-1]}; connections since the outage: {proxy.connection_count}")
    return (
        any(delay is None or delay > 10 for delay in delays),
        f"seconds until the follow went on: {delays}, where None means over {MAX_WAIT_SECONDS}",
    )


run_scenario(check_reconnect)
