"""A fatal input must not make a dead letter of a healthy input of another group in its process.

One process, which is restarted after each exit, runs two groups on one client. The group "hosts"
gets a healthy input of 2 s, and the group "second" one that exits the process after 1 s.
--control gives the fatal input to another inbox of "hosts". Options: --language, --hosts, --inputs.
"""

import asyncio
import functools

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

LANGUAGE = get_option("--language", "python")
INPUT_COUNT = get_option("--inputs", 1)


async def run_case():
    cluster = Cluster(1).form_cluster(4)
    create_host = functools.partial(Host, cluster, LANGUAGE, second="jobs/")
    hosts = [await create_host().wait_joined() for _ in range(get_option("--hosts", 1))]
    await asyncio.sleep(2)
    fatal_inbox = "inbox/fatal" if IS_CONTROL else "jobs/fatal"
    async with tandemlog.connect(cluster.get_addresses()) as client:
        healthy = [
            (f"inbox/healthy-{index}", "sleep 2000", "out/replies") for index in range(INPUT_COUNT)
        ]
        await send_inputs(client, [*healthy, (fatal_inbox, "exit 1000", "out/replies")])
        exit_count = 0

        async def is_consumed():
            nonlocal exit_count
            for index, host in enumerate(hosts):
                if not host.is_running():
                    exit_count += 1
                    hosts[index] = create_host()
            lags = [
                *await client.list_lags("inbox/", "hosts"),
                *await client.list_lags("jobs/", "second"),
            ]
            return not any(lag.lag for lag in lags)

        assert await wait_for(is_consumed, 180, 0.3), "inputs remain after 180 s"
        dead_letters = await read_dead_letters(client)
        dead_letters.pop("inbox/fatal 0", None)
        reply_count = await count_records(client, "out/")
    return (
        dead_letters,
        f"{LANGUAGE}: {exit_count} exits; {reply_count} of {INPUT_COUNT} healthy inputs have a"
        f" reply; healthy dead letters {dead_letters}",
    )


run_scenario(run_case)
