"""While streams expire steadily, a snapshot of many of them restarts until it fails.

Sessions start at a steady rate, get one record, and expire under --max-idle. Once as many expire as
start, an operator asks for the lags and the states of the current ones. --control uses --max-age,
which trims the same records at the same times.
"""

import asyncio
import sys
import time

sys.path.insert(0, "testing/faults")
from rigs.common import log_step
from rigs.loopback import IS_CONTROL, Cluster, enter_network_namespace, get_option, run_scenario

import tandemlog

SESSIONS_PER_SECOND = get_option("--rate", 1000)
BATCHES_PER_SECOND = 10
LIMIT_SECONDS = 40
TIMEOUT_SECONDS = 30


async def create_sessions(client, names):
    start_time = time.monotonic()
    while True:
        batch = [
            f"session/{len(names) + index:07}"
            for index in range(SESSIONS_PER_SECOND // BATCHES_PER_SECOND)
        ]
        transaction = tandemlog.Transaction()
        for name in batch:
            transaction.append(name, "hello")
        await client.commit(transaction)
        names += batch
        await asyncio.sleep(start_time + len(names) / SESSIONS_PER_SECOND - time.monotonic())


async def try_command(cluster, *arguments, stdin=""):
    """Returns whether the command succeeds within TIMEOUT_SECONDS."""
    start_time = time.monotonic()
    result = await asyncio.to_thread(
        cluster.run_command, *arguments, stdin=stdin, timeout=TIMEOUT_SECONDS
    )
    error = result.stderr.splitlines()[-1:] if result.returncode else ""
    log_step(
        f"{' '.join(arguments)}: exit {result.returncode} after {time.monotonic() - start_time:.1f}"
        f" s, {len(result.stdout.splitlines())} lines, {error}"
    )
    return result.returncode == 0


async def run_case():
    cluster = Cluster(3).form_cluster()
    client = tandemlog.Client(cluster.get_addresses())
    limit = "max_age_s" if IS_CONTROL else "max_idle_s"
    await client.run_admin_command("retention", {"prefix": "session/", limit: LIMIT_SECONDS})
    names = []
    producer = asyncio.create_task(create_sessions(client, names))
    await asyncio.sleep(LIMIT_SECONDS + 5)
    assert (await client.stat(names[0])).first_offset == 1, "retention has not begun"
    results = []
    for command in ("stat", "read"):
        current = "\n".join(names[-SESSIONS_PER_SECOND * (LIMIT_SECONDS + 5) :])
        results.append(await try_command(cluster, command, "--streams-file", "-", stdin=current))
    results.append(await try_command(cluster, "lag", "--prefix", "session/", "--cursor", "done"))
    results.append(await try_command(cluster, "read", "--prefix", "session/"))
    assert not producer.done(), "the producer has failed"
    return not all(results), f"{results.count(False)} of {len(results)} commands failed"


enter_network_namespace()
run_scenario(run_case)
