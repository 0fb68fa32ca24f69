"""An input whose handler blocks its host and then returns becomes a dead letter, with no death.

Three hosts share a group. One input blocks the event loop for 15 s, as a synchronous call of a
model does. No host exits. The input must get its reply.
--control awaits the 15 s instead. Options: --language python|typescript, --hosts N.
"""

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    count_records,
    get_option,
    read_dead_letters,
    run_scenario,
    send_inputs,
    wait_for,
)

import tandemlog

LANGUAGE = get_option("--language", "python")


async def run_case():
    cluster = Cluster(1).form_cluster()
    hosts = [Host(cluster, LANGUAGE) for _ in range(int(get_option("--hosts", "3")))]
    for host in hosts:
        await host.wait_joined()
    async with tandemlog.connect(cluster.get_addresses()) as client:
        command = "sleep 15000" if IS_CONTROL else "block 15000"
        await send_inputs(client, [("inbox/a", command, "out/replies")])

        async def is_consumed():
            return (await client.stat("inbox/a")).cursors.get("hosts") == 1

        await wait_for(is_consumed, 90, 0.5)
        reply_count = await count_records(client, "out/")
        dead_letters = await read_dead_letters(client)
    assert all(host.is_running() for host in hosts), "a host has exited"
    return dead_letters or reply_count != 1, (
        f"no {LANGUAGE} host has exited; {sum(len(host.list_runs()) for host in hosts)} calls of"
        f" the handler; {reply_count} replies; dead letters {dead_letters}"
    )


run_scenario(run_case)
