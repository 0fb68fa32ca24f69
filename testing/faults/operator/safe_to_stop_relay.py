"""`node safe-to-stop` must not approve the node that relays the only session between the two
others.

A TCP proxy runs before each of three nodes, and closes the connections between nodes 2 and 3. The
script asks whether node 1 is safe to stop, stops it if so, and commits. --control cuts no link.
--no-relay adds a fourth node with that setting, which has both links but cannot replace node 1.
--healthy takes the approval from `healthy` or from every node's `/rejoined` instead.
"""

import asyncio
import re
import sys
import threading
import time

from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario

NO_RELAY_NODES = [3] if "--no-relay" in sys.argv else []
NODES = [0, 1, 2, *NO_RELAY_NODES]
PROXY_PORT = BASE_PORT + 10
STREAMS = [f"agent-{index}" for index in range(100)]


class Proxies:
    def __init__(self):
        self.cut_link, self.writers = None, []
        self.loop = asyncio.new_event_loop()
        self.loop.set_exception_handler(lambda *_: None)
        self.listeners = [
            self.loop.run_until_complete(
                asyncio.start_server(
                    lambda reader, writer, node=node: self.serve_connection(node, reader, writer),
                    "127.0.0.1",
                    PROXY_PORT + node,
                )
            )
            for node in NODES
        ]
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def set_cut_link(self, link):
        self.cut_link = link
        self.loop.call_soon_threadsafe(
            lambda: [writer.close() for nodes, writer in self.writers if nodes == link]
        )

    async def copy_bytes(self, reader, writer):
        try:
            while data := await reader.read(1 << 18):
                writer.write(data)
                await writer.drain()
        finally:
            writer.close()

    async def serve_connection(self, node, reader, writer):
        try:
            length = await reader.readexactly(4)
            hello = await reader.readexactly(int.from_bytes(length, "big"))
            # The HELLO frame of a node contains its advertised address.
            match = re.search(rb"127\.0\.0\.1:(\d{%d})" % len(str(PROXY_PORT)), hello)
            link = {node, int(match[1]) - PROXY_PORT if match else None}
            if link != self.cut_link:
                node_reader, node_writer = await asyncio.open_connection(
                    "127.0.0.1", BASE_PORT + node
                )
                self.writers += [(link, writer), (link, node_writer)]
                node_writer.write(length + hello)
                await asyncio.gather(
                    self.copy_bytes(reader, node_writer), self.copy_bytes(node_reader, writer)
                )
        finally:
            writer.close()


def check_safe_to_stop():
    servers, proxies = Servers(), Proxies()
    servers.ports = {node: PROXY_PORT + node for node in NODES}
    servers.get_listen_address = lambda node: f"127.0.0.1:{BASE_PORT + node}"
    servers.start_nodes(NO_RELAY_NODES, options=["--no-relay"])
    servers.form_cluster(NODES)
    if not IS_CONTROL:
        proxies.set_cut_link({1, 2})
    time.sleep(8)
    assert len(servers.commit_exchanges(1, "before", 100, STREAMS)) == 200
    status = servers.get_status(1)
    log_step("status:", status["state"], status["problems"], status["warnings"])
    if "--healthy" in sys.argv:
        signal_name = "healthy or /rejoined"
        probe_codes = {servers.call_http(node, "GET", "/rejoined")[0] for node in NODES}
        is_approved = status["healthy"] or probe_codes == {200}
    else:
        signal_name = "safe-to-stop"
        result = servers.show_command(NODES, "node", "safe-to-stop", servers.get_address(0))
        is_approved = result.returncode == 0
    if not is_approved:
        assert not IS_CONTROL, f"{signal_name} refused in a healthy cluster"
        return False, f"{signal_name} refused"
    servers.stop_nodes([0])
    committed_count = len(servers.commit_exchanges(1, "after", 100, STREAMS, seconds=15)) // 2
    log_step("status:", servers.get_status(1).get("summary"))
    return (
        committed_count < 100,
        f"{signal_name} approved; after the stop {committed_count} of 100 exchanges committed",
    )


run_scenario(check_safe_to_stop)
