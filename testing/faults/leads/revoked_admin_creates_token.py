"""A revoked `admin` token must not create a token once `token revoke` has returned.

One node is cut off from its peers, and the token is revoked at another node. Only then the token is
used for `token.create` at the cut-off node, and the partition heals 3 s later.
--restart stops the node with SIGTERM instead, and sends the command as soon as it listens again.
--cli sends the command with `tandem token create`. So does --restart, because the Python client
does not talk to a starting node.
--control ends the fault before the command starts.
"""

import asyncio
import hashlib
import secrets
import signal
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import rig

import tandemlog

ROUND_COUNT = 3
USES_RESTART = "--restart" in sys.argv
USES_CLI = USES_RESTART or "--cli" in sys.argv


async def create_with_python(address, old_token, name, new_token):
    token_hash = hashlib.sha256(new_token.encode()).hexdigest()
    client = tandemlog.Client(address, credential=old_token)
    try:
        arguments = {"name": name, "sha256": token_hash, "grants": ["admin"]}
        return await client.run_admin_command("token.create", arguments)
    except tandemlog.TandemError as error:
        return error
    finally:
        await client.close()


def wait_for_port(port):
    for _ in range(3000):
        try:
            return socket.create_connection(("127.0.0.1", port)).close()
        except OSError:
            time.sleep(0.01)


def create_token(cluster, node, old_token, new_token):
    name = f"new-{node}"
    if USES_CLI:
        arguments = ("token", "create", name, "--allow", "admin")
        return cluster.run_command(*arguments, nodes=[node], token=old_token).stderr.strip()
    wait_for_port(rig.FIRST_PORT + node)
    return asyncio.run(create_with_python(cluster.get_address(node), old_token, name, new_token))


def run_round(cluster, node):
    other_node = (node + 1) % cluster.node_count
    old_token = cluster.create_token(f"old-{node}", "admin")

    def end_fault():
        cluster.start_node(node) if USES_RESTART else cluster.proxies.isolated_nodes.clear()

    if USES_RESTART:
        cluster.stop_node(node, signal.SIGTERM)
    else:
        cluster.proxies.isolated_nodes.add(node)
    time.sleep(3)
    revocation = cluster.run_command("token", "revoke", f"old-{node}", nodes=[other_node])
    assert revocation.returncode == 0, revocation.stderr
    assert cluster.call_http(other_node, "/v1/status", token=old_token)[0] == 401
    if rig.IS_CONTROL:
        end_fault()
        assert cluster.wait_until_healthy(node)
    new_token = "tdm_" + secrets.token_urlsafe(32)
    command = ThreadPoolExecutor().submit(create_token, cluster, node, old_token, new_token)
    if not rig.IS_CONTROL:
        time.sleep(0 if USES_RESTART else 3)
        end_fault()
    result = command.result()
    assert cluster.wait_until_healthy(node)
    listing = cluster.run_command("token", "list", nodes=[other_node]).stdout.splitlines()
    rows = [" ".join(line.split()) for line in listing if line.startswith(f"new-{node}")]
    print(f"the caller got: {result}; `token list` has {rows}")
    if not USES_CLI:
        statuses = [cluster.call_http(index, "/metrics", token=new_token)[0] for index in range(3)]
        print(f"HTTP statuses with the new token, by node: {statuses}")
    return bool(rows)


def run_rounds():
    cluster = rig.Cluster(3, has_proxies=not USES_RESTART).enable_secret()
    cluster.initialize("--partitions", "6")
    results = [run_round(cluster, node) for node in range(ROUND_COUNT)]
    return any(results), (
        f"a revoked token created an admin token in {sum(results)} of {len(results)} rounds"
    )


rig.run_scenario(run_rounds)
