"""A late administrative command must never undo a later one (docs/guide/guarantees.md, Under
faults).

A node is paused just as `tandem token create` reaches it. The command moves to another node, and
succeeds there. The token is revoked. A second token is created under the same name, and revoked
too. Then the node resumes. TCP proxies only time the pause. --control leaves out the second token.
"""

import signal
import socket
import threading
import time

from rig import BASE_PORT, IS_CONTROL, Cluster, run_scenario


class PausingProxies:
    """Each node advertises its proxy. While armed, the first `token.create` pauses its node before
    it is forwarded.
    """

    def __init__(self, cluster):
        self.cluster, self.is_armed, self.paused_node = cluster, False, None
        for node in range(cluster.size):
            cluster.node_options[node] = ["--advertise", f"127.0.0.1:{BASE_PORT + 10 + node}"]
            listener = socket.create_server(("127.0.0.1", BASE_PORT + 10 + node))
            threading.Thread(
                target=self.accept_connections, args=(listener, node), daemon=True
            ).start()

    def accept_connections(self, listener, node):
        while True:
            client = listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", BASE_PORT + node))
            except OSError:
                client.close()
                continue
            for source, target in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.copy_bytes, args=(source, target, node), daemon=True
                ).start()

    def copy_bytes(self, source, target, node):
        try:
            while data := source.recv(65536):
                if self.is_armed and b"token.create" in data:
                    self.is_armed, self.paused_node = False, node
                    self.cluster.send_signal(node, signal.SIGSTOP)
                    time.sleep(0.05)
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)
        except OSError:
            pass


def run_round(cluster, proxies, name):
    def run_token_command(*arguments, nodes=None):
        result = cluster.run_cli("token", *arguments, nodes=nodes)
        assert result.returncode == 0, result.stderr
        return result.stdout.strip()

    def commit_record(node):
        return cluster.send_request(
            node, "POST", "/v1/commit", {"appends": [{"stream": name, "data": "x"}]}, token=token
        )[0]

    proxies.is_armed = True
    token = run_token_command("create", name, "--allow", "append,read,sender:")
    other_nodes = [node for node in range(cluster.size) if node != proxies.paused_node]
    run_token_command("revoke", name, nodes=other_nodes)
    if not IS_CONTROL:
        run_token_command("create", name, "--allow", "read:", nodes=other_nodes)
        run_token_command("revoke", name, nodes=other_nodes)
    assert commit_record(other_nodes[0]) == 401
    cluster.send_signal(proxies.paused_node, signal.SIGCONT)
    assert cluster.wait_until_healthy()
    time.sleep(6)
    statuses = [commit_record(node) for node in range(cluster.size)]
    listing = [line for line in run_token_command("list").splitlines() if line.startswith(name)]
    print(f"commits with the revoked token at each node: {statuses}; token list: {listing}")
    return 200 in statuses


def run():
    cluster = Cluster()
    cluster.enable_secret()
    proxies = PausingProxies(cluster)
    cluster.form_cluster()
    results = [run_round(cluster, proxies, f"deploy-{index}") for index in range(3)]
    return any(
        results
    ), f"a revoked token became valid again in {sum(results)} of {len(results)} rounds"


run_scenario(run)
