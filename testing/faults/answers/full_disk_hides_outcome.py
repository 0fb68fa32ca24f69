"""A committed transaction whose result was lost cannot be resolved while a disk is nearly full.

A proxy drops one commit's result, and another client then fills the log's quota. The resend should
return the original result. --control does not fill the quota.
"""

import asyncio
from contextlib import suppress

from rig import FIRST_PORT, IS_CONTROL, Cluster, run_scenario

from tandemlog import Client, TandemError, Transaction

PROXY_PORT = FIRST_PORT + 30


async def run_test():
    cluster = Cluster(options=["--max-log-size", "400MiB", "--disk-reserve", "256MiB"])
    cluster.form_cluster(3)
    drops_results = False

    async def copy_bytes(reader, writer, is_response):
        is_cut = False
        with suppress(OSError):
            while data := await reader.read(65536):
                is_cut |= is_response and drops_results
                if not is_cut:
                    writer.write(data)
        writer.close()

    async def serve_connection(reader, writer):
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", FIRST_PORT)
        await asyncio.gather(
            copy_bytes(reader, node_writer, False), copy_bytes(node_reader, writer, True)
        )

    await asyncio.start_server(serve_connection, "127.0.0.1", PROXY_PORT)
    client = Client(f"127.0.0.1:{PROXY_PORT}", pin_gateway=True)
    other_client = Client(cluster.get_addresses([0]), pin_gateway=True)
    await client.stat("orders")
    drops_results = True
    transaction = Transaction().append("orders", "x")
    client.commit(transaction, timeout=600)
    await asyncio.sleep(0.5)
    assert (await other_client.stat("orders")).next_offset == 1
    try:
        for _ in range(10 if IS_CONTROL else 400):
            await other_client.commit(Transaction().append("orders", bytes(1 << 20)), timeout=3)
        assert IS_CONTROL, "the quota was not reached"
    except TandemError as error:
        if "nearly full" not in error.message:
            raise
    # Each gateway loop learns of the full disk from a refused commit of its own.
    for _ in range(4):
        with suppress(TandemError):
            new_client = Client(cluster.get_addresses([0]), pin_gateway=True)
            await new_client.commit(Transaction().append("orders", "y"), timeout=0.5)
    drops_results = False
    (result,) = await asyncio.gather(client.commit(transaction, timeout=15), return_exceptions=True)
    return isinstance(result, TandemError), f"the committed transaction's repeat gave {result}"


run_scenario(run_test)
