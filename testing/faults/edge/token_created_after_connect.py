"""A client must not store commits twice if its own `tdm_` token is created after it connects.

A cluster with TLS is getting its secret, which node 2 still lacks. A client that already has its
future token connects there. `token.create` then registers that token, and node 2 is killed while
the client commits. The client may then close with UNAUTHENTICATED, but each stream must have
exactly its acknowledged records, and at most one copy of a record whose outcome is unknown.
--control registers the token before the client connects, and allows no error.
"""

import asyncio
import contextlib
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
    """Returns the numbers of acknowledged commits and of those with an unknown outcome."""
    for index in range(COMMITS_PER_STREAM):
        transaction = tandemlog.Transaction().append(stream, str(index))
        try:
            await client.commit(transaction)
        except tandemlog.TandemError as error:
            may_close = not IS_CONTROL and cluster.processes[OPEN_NODE].poll() is not None
            if not may_close or error.code != tandemlog.ErrorCode.UNAUTHENTICATED:
                raise
            # A repeat of the object must not store a second copy either.
            with contextlib.suppress(tandemlog.TandemError):
                await client.commit(transaction)
            return index, int(not error.is_outcome_known)
        if stream == STREAMS[0] and index == COMMITS_PER_STREAM // 2:
            loop = asyncio.get_running_loop()
            loop.call_later(0.01, cluster.send_signal, OPEN_NODE, signal.SIGKILL)
    return COMMITS_PER_STREAM, 0


async def check_stored_records(cluster):
    if IS_CONTROL:
        await create_token(cluster)
    async with connect_client(cluster, OPEN_NODE, TOKEN) as client:
        if not IS_CONTROL:
            await create_token(cluster)
        counts = await asyncio.gather(*(commit_records(cluster, client, name) for name in STREAMS))
    async with connect_client(cluster, 0, TOKEN) as reader:
        contents = [[int(record.text) async for record in reader.read(name)] for name in STREAMS]
    has_bug = any(
        stored not in (list(range(acknowledged)), list(range(acknowledged + unknown)))
        for (acknowledged, unknown), stored in zip(counts, contents, strict=True)
    )
    acknowledged_count, unknown_count = map(sum, zip(*counts, strict=True))
    return has_bug, (
        f"{acknowledged_count} acknowledged commits and {unknown_count} with an unknown outcome"
        f" stored {sum(map(len, contents))} records"
    )


def check_commits():
    cluster = Cluster(3, is_secure=True)
    cluster.node_options[0] = cluster.node_options[1] = cluster.server_options[:2]
    del cluster.server_options[:2]
    cluster.form_cluster("--partitions", "6")
    return asyncio.run(check_stored_records(cluster))


run_scenario(check_commits)
