"""One read takes all of its token's follows, so that a concurrent read fails for good.

The token has --max-follows 100, and a read needs room for one follow. The consumer of a read of 300
streams reads one more stream after the first record. --control does so after the last record.
"""

import asyncio
import tempfile

import rig

import tandemlog

SECRET = "s" * 40
STREAMS = [f"agent-{index}" for index in range(300)]
ROUND_COUNT = 10
TRIGGER_RECORD = (STREAMS[-1], 1) if rig.IS_CONTROL else (STREAMS[0], 0)


async def get_read_error(client):
    try:
        records = [record async for record in client.read(STREAMS[:1], 0)]
    except tandemlog.TandemError as error:
        return str(error)
    assert len(records) == 2, f"the read returned {len(records)} records"
    return None


async def run_reads(servers, token):
    async with tandemlog.connect(servers, credential=SECRET) as writer:
        transaction = tandemlog.Transaction()
        for stream in STREAMS:
            transaction.append(stream, "first").append(stream, "second")
        await writer.commit(transaction)
    outcomes = []
    async with tandemlog.connect(servers, credential=token) as client:
        for _ in range(ROUND_COUNT):
            async for record in client.read(STREAMS, 0):
                if (record.stream, record.offset) == TRIGGER_RECORD:
                    outcomes.append(await get_read_error(client))
    errors = [error for error in outcomes if error]
    return bool(errors), f"{len(errors)} of {len(outcomes)} reads failed {errors[:1]}"


def run_with_token():
    with tempfile.NamedTemporaryFile("w") as secret:
        print(SECRET, file=secret, flush=True)
        options = ["--secret-file", secret.name]
        cluster = rig.Cluster(1, server_options=options, client_options=options).initialize()
        arguments = ("token", "create", "reader", "--allow", "read:", "--max-follows", "100")
        token = cluster.run_command(*arguments).stdout.strip()
        return asyncio.run(run_reads(cluster.get_addresses(), token))


rig.run_scenario(run_with_token)
