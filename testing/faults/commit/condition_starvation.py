"""A sender that pipelines conditions on its own stream starves other clients' writes to that
stream.

--case set (the default): an agent checks and sets its cursor `position` in each of 1,000 replies a
second. Another client sets that cursor once, without a check. --case append: the agent appends to
its own stream with an expected offset in each exchange. Another agent sends it one record, without
a condition. --case offset: 1,000 senders append to one stream without conditions. Another client
appends with the expected offset 0, which must fail with CONDITION_FAILED. --control makes the flow
a plain check (set), removes its expected offsets (append), or slows it to 10/s (offset). The nodes
sync every 20 ms, as on a slow disk, so that the scheduling of this process leaves no gap in the
flow. `--sync-interval-micros 4000` restores the default.
"""

import asyncio
import time

from rig import IS_CONTROL, Cluster, get_option, run_scenario

import tandemlog
from tandemlog import TandemError, Transaction

CASE = get_option("--case", "set")
RATE = get_option("--rate", 10 if CASE == "offset" and IS_CONTROL else 1000)
COMMIT_TIMEOUT = get_option("--timeout", 15)
MAX_EXPECTED_SECONDS = 5


async def run_test():
    cluster = Cluster(
        options=["--sync-interval-micros", get_option("--sync-interval-micros", "20000")],
        java_options="-XX:MaxRAM=2g",
    ).form_cluster(12)
    agent, receiver, other = (cluster.find_names("agent", partition)[0] for partition in range(3))
    flow_client, other_client = (tandemlog.Client(cluster.get_addresses()) for _ in range(2))

    def create_flow_transaction(index):
        if CASE == "offset":
            return Transaction().append(f"sender-{index % 1000}", "receipt").append(agent, "result")
        if CASE == "append":
            return (
                Transaction()
                .append(agent, "receipt", expected_offset=None if IS_CONTROL else index)
                .append(receiver, "result")
            )
        transaction = Transaction(sender=agent).append(receiver, "reply")
        if IS_CONTROL:
            return transaction.expect_cursor(agent, "position", 0)
        return transaction.expect_cursor(agent, "position", index).set_cursor(
            agent, "position", index + 1
        )

    flow_count, is_running = 0, True

    def count_result(future):
        nonlocal flow_count, is_running
        flow_count += future.exception() is None
        is_running &= (
            future.exception() is None
        )  # The other client's write ends the flow's conditions.

    async def run_flow():
        flow_start_time, index = time.monotonic(), 0
        while is_running:
            while index < (time.monotonic() - flow_start_time) * RATE:
                flow_client.commit(create_flow_transaction(index)).add_done_callback(count_result)
                index += 1
            await asyncio.sleep(0.0005)

    await flow_client.wait_connected()
    flow_task = asyncio.create_task(run_flow())
    await asyncio.sleep(3)
    assert is_running and flow_count > 0, "the flow did not start"  # noqa: PT018
    transaction = {
        "set": Transaction(sender=agent).set_cursor(agent, "position", -1),
        "append": Transaction().append(other, "receipt").append(agent, "result"),
        "offset": Transaction().append(other, "receipt").append(agent, "result", expected_offset=0),
    }[CASE]
    start_time, start_count = time.monotonic(), flow_count
    try:
        await other_client.commit(transaction, timeout=COMMIT_TIMEOUT)
        outcome = "committed"
    except TandemError as error:
        outcome = error.code.name
    seconds = time.monotonic() - start_time
    flow_task.cancel()
    return seconds > MAX_EXPECTED_SECONDS, (
        f"the outcome was {outcome} after {seconds:.2f} s and "
        f"{other_client.statistics.aborts} aborts, "
        f"while the flow committed {flow_count - start_count} transactions"
    )


run_scenario(run_test)
