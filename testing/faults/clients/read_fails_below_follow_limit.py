"""A read fails with LIMIT_EXCEEDED after a failover, although half of its token's follows are free.

The token has --max-follows 100, and other clients hold 50 on two of three nodes. The third node is
the gateway of a read of 10 streams, and is killed after the first record. --control leaves the
other clients' follows out.
"""

import asyncio
import tempfile

import rig

import tandemlog

SECRET = "s" * 40
STREAMS = [f"agent-{index}" for index in range(10)]
RECORD_COUNT = 200
OTHER_STREAMS = [] if rig.IS_CONTROL else [f"other-{index}" for index in range(50)]


async def run_read(cluster, token):
    async with tandemlog.connect(cluster.get_addresses(), credential=SECRET) as writer:
        transaction = tandemlog.Transaction()
        for stream in STREAMS * RECORD_COUNT:
            transaction.append(stream, "text")
        await writer.commit(transaction)
    addresses = cluster.get_addresses().split(",")
    async with tandemlog.connect(addresses, credential=token) as client:
        gateway = addresses.index(client.gateway_address)
        other_clients = [
            tandemlog.Client(address, credential=token, pin_gateway=True)
            for address in addresses
            if address != client.gateway_address
        ]
        follow_sets = [other.follow_many(OTHER_STREAMS) for other in other_clients]
        for follow_set in follow_sets:
            await follow_set.wait_opened()
        positions = []
        try:
            async for record in client.read(STREAMS, 0):
                positions.append((record.stream, record.offset))
                if len(positions) == 1:
                    await asyncio.sleep(1)
                    assert client.gateway_address == addresses[gateway], "the client has moved"
                    cluster.stop_node(gateway)
                    await asyncio.sleep(3)
        except tandemlog.TandemError as error:
            return True, f"the read failed after {len(positions)} records: {error}"
    expected = [(stream, offset) for stream in STREAMS for offset in range(RECORD_COUNT)]
    return positions != expected, f"the read returned {len(positions)} of {len(expected)} records"


def run_with_token():
    with tempfile.NamedTemporaryFile("w") as secret:
        print(SECRET, file=secret, flush=True)
        options = ["--secret-file", secret.name]
        cluster = rig.Cluster(3, server_options=options, client_options=options).initialize()
        arguments = ("token", "create", "reader", "--allow", "read:", "--max-follows", "100")
        return asyncio.run(run_read(cluster, cluster.run_command(*arguments).stdout.strip()))


rig.run_scenario(run_with_token)
