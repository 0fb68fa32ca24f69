"""Follows within a token's --max-follows must continue after a reconnect
(docs/guide/java-client.md,
Connecting; docs/reference/commands.md, Reading).

`tandem follow` has 800 follows, and its token allows 1,000. It reaches the node through a TCP
proxy. The proxy silently drops that one connection, as a NAT or firewall does when it loses its
state, and goes on accepting new connections. --control uses a token with the default limit.
"""

import socket
import subprocess
import threading

from rig import BASE_PORT, IS_CONTROL, TANDEM, Cluster, run_scenario, wait_until

FOLLOW_COUNT = 800
PROXY_PORT = BASE_PORT + 10


class Proxy:
    def __init__(self):
        self.generation, self.sockets = 0, []
        self.listener = socket.create_server(("127.0.0.1", PROXY_PORT))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", BASE_PORT))
            except OSError:
                client.close()
                continue
            self.sockets += [client, server]
            for source, target in ((client, server), (server, client)):
                threading.Thread(
                    target=self.copy_bytes, args=(source, target, self.generation), daemon=True
                ).start()

    def copy_bytes(self, source, target, generation):
        try:
            while (data := source.recv(65536)) and generation == self.generation:
                target.sendall(data)
            if generation == self.generation:
                target.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def drop_connections(self):
        self.generation += 1


def run_round(cluster, proxy, index):
    limit_options = [] if IS_CONTROL else ["--max-follows", "1000"]
    token = cluster.create_token(f"dashboard-{index}", "--allow", "read:agent-", *limit_options)
    output_file = cluster.root / f"follow-{index}"
    with output_file.open("w") as output:
        follower = subprocess.Popen(
            [
                TANDEM,
                "follow",
                "--servers",
                f"127.0.0.1:{PROXY_PORT}",
                *(f"agent-{number}" for number in range(FOLLOW_COUNT)),
            ],
            stdout=output,
            stderr=output,
            env=cluster.client_environment | {"TANDEM_TOKEN": token},
        )
    cluster.other_processes.append(follower)
    assert wait_until(lambda: "following" in output_file.read_text(), 20), output_file.read_text()
    proxy.drop_connections()
    wait_until(lambda: follower.poll() is not None, 8)
    exit_code = follower.poll()
    print(
        f"round {index}: exit code {exit_code}, last line: "
        f"{output_file.read_text().splitlines()[-1]}"
    )
    follower.kill()
    return exit_code is not None


def run():
    proxy = Proxy()
    # Six loops are the default on a machine with 8 processors.
    cluster = Cluster(
        1, is_secure=True, server_options=["--loops", "6", "--advertise", f"127.0.0.1:{PROXY_PORT}"]
    )
    cluster.form_cluster()
    results = [run_round(cluster, proxy, index) for index in range(5)]
    return any(
        results
    ), f"`tandem follow` exited after {sum(results)} of {len(results)} dropped connections"


run_scenario(run)
