"""An input whose Python handler raises a BaseException must become a dead letter.

The inbox has that input and a healthy one. The host is restarted after each exit.
--mode panic raises a subclass of BaseException, as PyO3's PanicException is.
--mode gather calls sys.exit in a tool that the handler runs by asyncio.gather.
--mode wait_for does so by asyncio.wait_for and asyncio.to_thread.
--control raises ValueError, or for the other modes awaits the same tool directly.
"""

import sys

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    count_records,
    get_option,
    read_dead_letters,
    run_scenario,
    send_inputs,
    tandemlog,
    wait_for,
)

MODE = get_option("--mode", "panic")
MAX_EXIT_COUNT = 12
STATEMENT = {
    "panic": ("raise PanicException('the tokenizer panicked')", "raise ValueError()"),
    "gather": ("await asyncio.gather(run_tool())", "await run_tool()"),
    "wait_for": (
        "await asyncio.wait_for(asyncio.to_thread(sys.exit, 2), 60)",
        "await asyncio.to_thread(sys.exit, 2)",
    ),
}[MODE][IS_CONTROL]
PROGRAM = f"""
import asyncio, sys
sys.path.insert(0, "clients/python/src")
import tandemlog

class PanicException(BaseException):
    pass

async def run_tool():
    sys.exit(2)

async def answer_input(record, reply):
    print("run", record.stream, record.offset, flush=True)
    if record.text == "invalid":
        {STATEMENT}
    reply.append(record.sender, b"answer")

async def run_host():
    async with tandemlog.connect(sys.argv[1]) as client:
        await client.consume("inbox/", group="hosts", handler=answer_input)

asyncio.run(run_host())
"""


async def run_case():
    cluster = Cluster(1).form_cluster(4)
    command = [sys.executable, "-c", PROGRAM]
    hosts = [Host(cluster, "python", command=command)]
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for data in "invalid", "healthy":
            await send_inputs(client, [("inbox/1", data, "out/replies")])

        async def is_finished():
            if not hosts[-1].is_running():
                hosts.append(Host(cluster, "python", command=command))
            return len(hosts) > MAX_EXIT_COUNT or await count_records(client, "out/")

        await wait_for(is_finished, 45 if MODE == "panic" else 120, 0.3)
        reply_count = await count_records(client, "out/")
        dead_letters = await read_dead_letters(client)
        cursors = (await client.stat("inbox/1")).cursors
    call_count = sum(len(host.list_runs()) for host in hosts)
    assert call_count, hosts[0].read_log()
    return not reply_count, (
        f"{len(hosts) - 1} exits, {call_count} calls, {reply_count} replies, dead letters"
        f" {dead_letters}, cursors {cursors}; the log starts with {hosts[0].read_log()[:100]!r}"
    )


run_scenario(run_case)
