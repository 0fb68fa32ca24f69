"""A transaction that names one cursor in each of many streams must not exhaust a node's heap.

--streams streams have 1,023 cursors each. Earlier transactions have checked 1,026 absent cursors
of each stream. One transaction then sets one cursor in each. --control checks only 1,000.
--remove removes the absent cursors instead, which followers also apply.
"""

import asyncio
import sys

sys.path.insert(0, "testing/faults/rigs")
from loopback import IS_CONTROL, Cluster, get_option, run_scenario
from rigs.common import log_step

import tandemlog

NODE_COUNT = get_option("--nodes", 1)
MEMORY = get_option("--memory", "200m")
STREAM_COUNT = get_option("--streams", 110)
ABSENT_COUNT = 1000 if IS_CONTROL else 1026
CURSORS = ["\N{CYRILLIC SMALL LETTER ZHE}" + f"-{i}-".ljust(253, "x") for i in range(1023)]


async def scenario():
    cluster = Cluster(NODE_COUNT, java_options=f"-XX:MaxRAM={MEMORY}")
    cluster.form_cluster(get_option("--partitions", 1))
    names = [f"topic/{index}" for index in range(STREAM_COUNT)]
    client = tandemlog.Client(cluster.get_addresses())
    for name in names:
        transaction = tandemlog.Transaction().append(name, "created")
        for cursor in CURSORS:
            transaction.set_cursor(name, cursor, 1)
        await client.commit(transaction)
    await asyncio.sleep(3)
    log_step("stored the cursors")
    try:
        for name in names:
            for start in range(2):
                transaction = tandemlog.Transaction()
                for index in range(start, ABSENT_COUNT, 2):
                    if "--remove" in sys.argv:
                        transaction.remove_cursor(name, f"a{index}")
                    else:
                        transaction.expect_cursor(name, f"a{index}", 0)
                await client.commit(transaction.append("log", "x"), timeout=20)
        metrics = cluster.send_http(0, "GET", "/metrics").splitlines()
        log_step(
            "checked the absent cursors", [m for m in metrics if m.startswith("tandem_memory_pool")]
        )
        transaction = tandemlog.Transaction()
        for name in names:
            transaction.set_cursor(name, CURSORS[0], 2)
        await client.commit(transaction, timeout=15)
    except tandemlog.TandemError as error:
        log_step(repr(error))
    await asyncio.sleep(3)
    print(*cluster.find_log_lines("OutOfMemory", "ERROR")[:6], sep="\n")
    codes = cluster.get_exit_codes()
    return any(code is not None for code in codes), f"exit codes {codes}"


run_scenario(scenario)
