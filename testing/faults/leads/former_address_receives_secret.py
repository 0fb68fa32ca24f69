"""The cluster must not send its secret to whoever next listens at a former node's address.

Four nodes have a secret and no TLS, and the first three are in the join list. The third is removed
with `node remove`, and stopped. The script then listens at its port, and only records what arrives.
With --control the fourth node is removed instead.

With --lost, the third and fourth node are killed and declared lost, and the script listens at the
fourth one's port. With --lost --control, `node remove` runs first.
"""

import base64
import os
import select
import socket
import sys
import time

sys.path.insert(0, "testing/faults/rigs")
from servers import BASE_PORT, IS_CONTROL, Servers, run_scenario, wait_until

IS_LOST = "--lost" in sys.argv
NODE = 3 if IS_LOST or IS_CONTROL else 2


def record_connections(seconds):
    """Returns the first bytes of each connection to the port of NODE."""
    listener = socket.create_server(("127.0.0.1", BASE_PORT + NODE))
    messages, deadline = [], time.monotonic() + seconds
    while time.monotonic() < deadline:
        if select.select([listener], [], [], 1)[0]:
            with listener.accept()[0] as connection:
                if select.select([connection], [], [], 1)[0]:
                    messages.append(connection.recv(4096))
    return messages


def wait_for_command(servers, *arguments):
    assert wait_until(lambda: servers.run_command([0], *arguments).returncode == 0, 90), (
        f"{arguments} failed"
    )


def scenario():
    servers = Servers()
    secret, secret_path = base64.b64encode(os.urandom(32)), servers.root / "secret"
    secret_path.write_bytes(secret)
    secret_path.chmod(0o600)
    os.environ["TANDEM_SECRET_FILE"] = str(secret_path)
    servers.start_nodes(range(4))
    servers.initialize(range(4), "--partitions", "8")
    wait_for_command(servers, "status")
    if IS_LOST:
        servers.kill_nodes([2, 3])
        wait_for_command(
            servers,
            "partition",
            "recover",
            "--lost",
            servers.get_addresses([2, 3]),
            "--accept-data-loss",
        )
        servers.start_nodes([4])
        wait_for_command(servers, "status")
    if IS_CONTROL or not IS_LOST:
        wait_for_command(servers, "node", "remove", servers.get_address(NODE))
    if servers.is_running(NODE):
        servers.stop_nodes([NODE])
    time.sleep(15)
    messages = record_connections(30)
    secret_count = sum(secret in message for message in messages)
    return (
        secret_count > 0,
        f"in 30 s, {secret_count} of {len(messages)} connections to the former address had"
        f" the secret in plaintext",
    )


run_scenario(scenario)
