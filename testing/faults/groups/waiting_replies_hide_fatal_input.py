"""A fatal input must become a dead letter although other inboxes' replies wait for a quota.

A Java, a Python and a TypeScript host are restarted after each exit. One tenant is at its
--max-stored, so the replies of 300 inboxes wait. Every handler returns at once. One input kills its
host, and 30 healthy inboxes get one input a second. --control sets no quota.
"""

import asyncio
import os
import time

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    get_option,
    log_step,
    read_dead_letters,
    run_scenario,
    send_inputs,
    tandemlog,
)

LANGUAGES = get_option("--languages", "java,python,typescript").split(",")
BLOCKED_COUNT = get_option("--blocked", 300)


async def run_case():
    cluster = Cluster(1).form_cluster()
    hosts = [
        await Host(cluster, language, java_heap="256m").wait_joined() for language in LANGUAGES
    ]
    send_times, death_count, dead_letters = {}, 0, {}
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await client.commit(tandemlog.Transaction().append("full/1", os.urandom(10_000)))
        if not IS_CONTROL:
            result = cluster.run_command("quota", "set", "--prefix", "full/", "--max-stored", "1KB")
            assert result.returncode == 0, result.stderr
            await asyncio.sleep(5)
        await send_inputs(client, [(f"inbox/b{i}", "ok", "full/1") for i in range(BLOCKED_COUNT)])
        await asyncio.sleep(3)
        await send_inputs(client, [("inbox/fatal", "exit 100", "out/fatal")])
        start_time = time.monotonic()
        while not dead_letters and time.monotonic() - start_time < get_option("--seconds", 360):
            await asyncio.sleep(1)
            inbox = f"inbox/h{len(send_times) % 30}"
            [result] = await send_inputs(client, [(inbox, "ok", "out/healthy")])
            send_times[f"{inbox} {result.offsets[0]}"] = result.timestamp
            for index, host in enumerate(hosts):
                if not host.is_running():
                    death_count += 1
                    cursors = (await client.stat("inbox/fatal")).cursors
                    counts = [
                        cursors.get(f"hosts/{name}-attempts", 0) for name in ("suspect", "isolated")
                    ]
                    log_step(f"death {death_count}: {host.language}; suspect, isolated: {counts}")
                    hosts[index] = Host(cluster, host.language, java_heap="256m")
            dead_letters = await read_dead_letters(client)
        seconds = time.monotonic() - start_time
        reply_times = {r.headers["input"]: r.timestamp async for r in client.read("out/healthy")}
    end_time = max(send_times.values())
    delays = [(reply_times.get(name, end_time) - sent) / 1e6 for name, sent in send_times.items()]
    return not dead_letters, (
        f"after {seconds:.0f} s and {death_count} deaths the dead letters are {list(dead_letters)};"
        f" {sum(delay > 20 for delay in delays)} of {len(delays)} healthy inputs waited over 20 s,"
        f" the longest {max(delays):.0f} s"
    )


run_scenario(run_case)
