"""A CancelledError of a Python handler ends its inbox for good, silently, while the host stays.

One inbox gets three inputs, and the first attempt at the second is cancelled. All three must be
answered or become dead letters.
--mode own-task: the application cancels the task that asyncio.current_task() gave the handler.
--mode task-group: it cancels only a call that the handler awaits, but a TaskGroup has failed in an
attempt at the first input. That needs Python 3.11 or 3.12.
--control cancels only the awaited call, without the TaskGroup.
"""

import sys

from group_rig import (
    IS_CONTROL,
    SCRIPT_DIRECTORY,
    Cluster,
    Host,
    get_option,
    run_scenario,
    send_inputs,
    wait_for,
)

import tandemlog

MODE = "call" if IS_CONTROL else get_option("--mode", "own-task")


async def run_case():
    cluster = Cluster(3).form_cluster(6)
    command = [sys.executable, str(SCRIPT_DIRECTORY / "cancelled_host.py")]
    host = await Host(cluster, "python", command=command, mode=MODE).wait_joined()
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for text in ("tools", "slow", "later"):
            await send_inputs(client, [("inbox/a", text, "out/replies")])

        async def get_position():
            return (await client.stat("inbox/a")).cursors.get("hosts", 0)

        async def is_consumed():
            return await get_position() == 3

        await wait_for(is_consumed, 45)
        position = await get_position()
    assert "inbox/a 1" in host.list_runs(), "the second input has not started"
    return position < 3 and host.is_running(), (
        f"the position is {position} of 3; the host is"
        f" {'' if host.is_running() else 'not '}running,"
        f" and has logged offset 1 {host.read_log().count('offset 1 ')} times"
    )


run_scenario(run_case)
