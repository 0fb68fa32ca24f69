"""One client's delete_prefix must delete streams that have many cursors.

The streams have 1,023 cursors each. --control deletes them with four requests in flight.
"""

import asyncio
import sys
import time

sys.path.insert(0, "testing/faults/rigs")
from loopback import IS_CONTROL, Cluster, get_option, run_scenario
from rigs.common import log_step

import tandemlog

NAMES = [f"topic/{index}" for index in range(get_option("--streams", 1100))]
CURSORS = [f"c-{index}-".ljust(get_option("--name-bytes", 255), "x") for index in range(1023)]


async def delete_streams(client, names):
    for name in names:
        await client.delete(name)


async def scenario():
    memory = get_option("--memory", "400m")
    cluster = Cluster(get_option("--nodes", 1), java_options=f"-XX:MaxRAM={memory}").form_cluster(6)
    client = tandemlog.Client(cluster.get_addresses())
    for name in NAMES:
        transaction = tandemlog.Transaction().append(name, "record")
        for cursor in CURSORS:
            transaction.set_cursor(name, cursor, 1)
        await client.commit(transaction)
    await asyncio.sleep(3)
    log_step("stored the streams")
    start_time, failure = time.monotonic(), None
    try:
        if IS_CONTROL:
            await asyncio.gather(*(delete_streams(client, NAMES[index::4]) for index in range(4)))
        else:
            await client.delete_prefix("topic/")
    except tandemlog.TandemError as error:
        failure = error
    seconds = time.monotonic() - start_time
    exit_codes = cluster.get_exit_codes()
    print(*cluster.find_log_lines("OutOfMemory", "ERROR")[:6], sep="\n")
    remaining = None
    if all(code is None for code in exit_codes):
        remaining = len([summary async for summary in client.list_streams("topic/")])
    return failure is not None, (
        f"after {seconds:.0f} s, {remaining} of {len(NAMES)} streams remain; exit codes"
        f" {exit_codes}; {failure!r}"
    )


run_scenario(scenario)
