"""A token's client must not store commits twice while a cluster with TLS gets its secret.

Only node 0 has the secret yet. A token is created while node 2 is down. Its client reaches node 2
through a proxy, before that node has reached the others again. The proxy later loses the results
of 20 commits, and then leads to node 1. --control creates the token before node 2 stops.
"""

import asyncio
import signal
import sys

from rig import BASE_PORT, IS_CONTROL, Cluster, run_scenario, wait_until

sys.path.insert(0, "clients/python/src")
import tandemlog

COMMIT_COUNT = 20
PROXY_PORT = BASE_PORT + 10
GRANT = ("--allow", "append,read,sender:")


class Proxy:
    def __init__(self, node):
        self.node, self.drops_results, self.client_writers = node, False, []

    async def copy_bytes(self, reader, writer, is_from_node):
        while data := await reader.read(1 << 16):
            if not (is_from_node and self.drops_results):
                writer.write(data)
        writer.close()

    async def serve_connection(self, reader, writer):
        self.client_writers.append(writer)
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", BASE_PORT + self.node)
        await asyncio.gather(
            self.copy_bytes(reader, node_writer, False),
            self.copy_bytes(node_reader, writer, True),
            return_exceptions=True,
        )


async def count_stored_records(cluster, token):
    proxy = Proxy(2)
    await asyncio.start_server(proxy.serve_connection, "127.0.0.1", PROXY_PORT)
    for node in (0, 1):
        asyncio.get_running_loop().call_later(4, cluster.send_signal, node, signal.SIGCONT)
    options = {"credential": token, "tls": cluster.root / "tls/ca.pem", "pin_gateway": True}
    async with tandemlog.connect(f"127.0.0.1:{PROXY_PORT}", **options) as client:
        await client.commit(tandemlog.Transaction().append("ledger", "first"))
        proxy.drops_results = True
        commits = [
            client.commit(tandemlog.Transaction().append("ledger", str(index)))
            for index in range(COMMIT_COUNT)
        ]
        await asyncio.sleep(0.4)
        proxy.node, proxy.drops_results = 1, False
        for writer in proxy.client_writers:
            writer.transport.abort()
        await asyncio.gather(*commits)
        return (await client.stat("ledger")).next_offset - 1


def check_commits():
    cluster = Cluster(3, is_secure=True)
    cluster.node_options[0] = cluster.server_options[:2]
    del cluster.server_options[:2]
    cluster.form_cluster("--partitions", "4")
    if not IS_CONTROL:
        cluster.send_signal(2, signal.SIGTERM)
    # The command fails if it is assigned to a node without the secret.
    token = wait_until(lambda: cluster.run_cli("token", "create", "writer", *GRANT).stdout, 30)
    assert token, "token create failed"
    cluster.send_signal(2, signal.SIGTERM)
    for node in (0, 1):
        cluster.send_signal(node, signal.SIGSTOP)
    cluster.start_nodes(2)
    assert wait_until(lambda: cluster.send_request(2, "GET", "/ready")[0], 30)
    count = asyncio.run(count_stored_records(cluster, token.strip()))
    return count != COMMIT_COUNT, f"{COMMIT_COUNT} commits stored {count} records"


run_scenario(check_commits)
