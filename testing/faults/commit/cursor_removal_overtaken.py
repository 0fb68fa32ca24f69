"""A transaction gets a final LIMIT_EXCEEDED although its sender's previous one removes a cursor.

A stream has 1,024 cursors. One sender pipelines two transactions: the first removes a cursor and
appends a record of 600 KB, and the second sets a new cursor. The second PREPARE overtakes the
first at the stream's partition. --control awaits the first transaction before the second.
"""

import asyncio
import os
import sys

sys.path.insert(0, "testing/faults")
from rigs.common import log_step
from rigs.loopback import IS_CONTROL, Cluster, enter_network_namespace, get_option, run_scenario

import tandemlog
from tandemlog import TandemError, Transaction

STREAM_COUNT = 30
MAX_CURSOR_COUNT = 1024
RECORD_BYTES = get_option("--record-bytes", 600_000)


async def replace_cursor(client, stream):
    """Returns the error of the transaction that sets the new cursor, or None."""
    setup = Transaction()
    for index in range(MAX_CURSOR_COUNT):
        setup.set_cursor(stream, f"reader-{index}", 1)
    await client.commit(setup)
    removal = Transaction(sender="owner").remove_cursor(stream, "reader-0")
    removal_future = client.commit(removal.append(stream, os.urandom(RECORD_BYTES)))
    if IS_CONTROL:
        await removal_future
    addition_future = client.commit(Transaction(sender="owner").set_cursor(stream, "new", 1))
    await removal_future
    try:
        await addition_future
    except TandemError as error:
        if error.code != tandemlog.ErrorCode.LIMIT_EXCEEDED:
            raise
        log_step(error, "- stat has", len((await client.stat(stream)).cursors))
        return error
    return None


async def run_case():
    cluster = await asyncio.to_thread(Cluster(3).form_cluster)
    async with tandemlog.connect(cluster.get_addresses()) as client:
        errors = [await replace_cursor(client, f"topic-{index}") for index in range(STREAM_COUNT)]
    error_count = sum(error is not None for error in errors)
    return error_count > 0, f"{error_count} of {STREAM_COUNT} additions got LIMIT_EXCEEDED"


enter_network_namespace()
run_scenario(run_case)
