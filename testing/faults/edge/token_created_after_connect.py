"""A client must not store commits twice if its own `tdm_` token is created after it connects.

A cluster with TLS is getting its secret, which node 2 still lacks. A client that already has its
future token connects there. `token.create` then registers that token, and node 2 is killed while
the client commits. --control registers the token before the client connects.
"""

import asyncio
import hashlib
import secrets
import signal
import sys

from rig import IS_CONTROL, Cluster, run_scenario

sys.path.insert(0, "clients/python/src")
import tandemlog

OPEN_NODE = 2
STREAMS = [f"ledger-{index}" for index in range(200)]
COMMITS_PER_STREAM = 40
TOKEN = "tdm_" + secrets.token_urlsafe(32)


def connect_client(cluster, node, credential, **options):
    address, ca_file = cluster.get_addresses([node]), cluster.root / "tls/ca.pem"
    return tandemlog.connect(address, credential=credential, tls=ca_file, **options)


async def create_token(cluster):
    token_hash = hashlib.sha256(TOKEN.encode()).hexdigest()
    arguments = {"name": "writer", "sha256": token_hash, "grants": ["append,read,sender:"]}
    async with connect_client(cluster, 0, cluster.secret, pin_gateway=True) as operator:
        result = await operator.run_admin_command("token.create", arguments)
    assert not result["unconfirmed_nodes"], result


async def commit_records(cluster, client, stream):
    for index in range(COMMITS_PER_STREAM):
        await client.commit(tandemlog.Transaction().append(stream, str(index)))
        if stream == STREAMS[0] and index == COMMITS_PER_STREAM // 2:
            loop = asyncio.get_running_loop()
            loop.call_later(0.01, cluster.send_signal, OPEN_NODE, signal.SIGKILL)


async def count_stored_records(cluster):
    if IS_CONTROL:
        await create_token(cluster)
    async with connect_client(cluster, OPEN_NODE, TOKEN) as client:
        if not IS_CONTROL:
            await create_token(cluster)
        await asyncio.gather(*(commit_records(cluster, client, stream) for stream in STREAMS))
        return sum([(await client.stat(stream)).next_offset for stream in STREAMS])


def check_commits():
    cluster = Cluster(3, is_secure=True)
    cluster.node_options[0] = cluster.node_options[1] = cluster.server_options[:2]
    del cluster.server_options[:2]
    cluster.form_cluster("--partitions", "6")
    record_count = asyncio.run(count_stored_records(cluster))
    commit_count = len(STREAMS) * COMMITS_PER_STREAM
    return record_count != commit_count, f"{commit_count} commits stored {record_count} records"


run_scenario(check_commits)
