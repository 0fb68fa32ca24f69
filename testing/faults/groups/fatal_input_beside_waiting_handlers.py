"""A fatal input must come to run alone beside more than 8 handlers that wait without end.

One host is restarted after each exit. After the second exit, 16 inputs arrive whose handlers hang,
as those that wait for an approval or an outage do. A probe sends a healthy input each second.
--control lets those handlers return after 5 s. Options: --language, --exits N (the limit, 7).
--each-start instead sends one such input before each later start, so that every host runs one.
"""

import asyncio
import sys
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
    wait_for,
)

LANGUAGE = get_option("--language", "python")
IS_EACH_START = "--each-start" in sys.argv


async def run_case():
    cluster = Cluster(1).form_cluster(4)
    host, exit_count, max_delay = await Host(cluster, LANGUAGE).wait_joined(), 0, 0
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await send_inputs(client, [("inbox/fatal", "exit 0", "out/fatal")])

        async def measure_delays():
            nonlocal max_delay
            with client.follow("out/probe") as replies:
                while True:
                    start_time = time.monotonic()
                    await send_inputs(client, [("inbox/probe", "ok", "out/probe")])
                    await anext(aiter(replies))
                    max_delay = max(max_delay, time.monotonic() - start_time)
                    await asyncio.sleep(1)

        async def is_finished():
            nonlocal host, exit_count
            is_running = host.is_running()
            cursors = (await client.stat("inbox/fatal")).cursors
            if not is_running:
                exit_count += 1
                log_step(f"exit {exit_count}; longest delay {max_delay:.0f} s;", cursors)
                if exit_count == 2 or (IS_EACH_START and exit_count > 2):
                    await send_inputs(
                        client,
                        [
                            (f"inbox/{index}", "sleep 5000" if IS_CONTROL else "hang", "out/slow")
                            for index in ([exit_count] if IS_EACH_START else range(16))
                        ],
                    )
                host = Host(cluster, LANGUAGE)
            return cursors.get("hosts") == 1 or exit_count == get_option("--exits", 7)

        probe = asyncio.create_task(measure_delays())
        assert await wait_for(is_finished, 830, 0.3), "too few exits"
        await asyncio.sleep(10)
        assert not probe.done()
        dead_letters, cursors = (
            await read_dead_letters(client),
            (await client.stat("inbox/fatal")).cursors,
        )
    return not dead_letters and "hosts/isolated-attempts" not in cursors, (
        f"{LANGUAGE}: {exit_count} exits; dead letters {dead_letters}; cursors {cursors};"
        f" a healthy input waited {max_delay:.0f} s"
    )


run_scenario(run_case)
