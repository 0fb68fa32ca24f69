"""A healthy input becomes a dead letter for two deaths that another running input has caused.

A healthy input takes 60 s, and its host is killed three times. The next host gets an input that
kills its host after 22 s. The healthy input's "isolated" attempts start beside that one.
--control makes the other input return after 22 s. Options: --language python|java|typescript.
"""

import asyncio

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    get_option,
    log_step,
    read_dead_letters,
    run_scenario,
    send_inputs,
    wait_for,
)

import tandemlog

LANGUAGE = get_option("--language", "python")
HEALTHY_INPUT = "inbox/healthy 0"


async def run_case():
    cluster = Cluster(1).form_cluster()
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await send_inputs(client, [("inbox/healthy", "sleep 60000", "out/healthy")])
        for _ in range(3):
            host = Host(cluster, LANGUAGE)
            assert await wait_for(host.list_runs, 40), "the healthy input has not started"
            host.close()

        # The first reply names an inbox that the new host has before the dead host's timeout.
        await send_inputs(client, [(f"inbox/{index}", "ok", "out/probes") for index in range(16)])
        host = Host(cluster, LANGUAGE)
        inbox = (await wait_for(host.list_runs, 40, 0.02))[0].split()[0]
        command = "sleep 22000" if IS_CONTROL else "exit 22000"
        await send_inputs(client, [(inbox, command, "out/other")])

        death_count = 0
        for _ in range(300):
            await asyncio.sleep(0.5)
            cursors = (await client.stat("inbox/healthy")).cursors
            if cursors.get("hosts") == 1 or death_count > 2:
                break
            if not host.is_running():
                death_count += 1
                log_step(f"the host has exited after {host.list_runs()[-2:]}; {cursors}")
                host = Host(cluster, LANGUAGE)
        dead_letters = await read_dead_letters(client)
    return HEALTHY_INPUT in dead_letters, (
        f"{inbox} has killed {death_count} {LANGUAGE} hosts; dead letters {dead_letters}"
    )


run_scenario(run_case)
