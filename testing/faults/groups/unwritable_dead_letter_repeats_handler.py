"""If the dead-letter stream cannot be written, the handler runs again every 5 s without a limit.

The operator has cleared the dead letters with a delete, which is permanent. An input then fails
each time. With max_attempts=5 the inbox must wait after 5 attempts. --control trims the stream.
Options: --language python|java|typescript.
"""

import asyncio

from group_rig import (
    DEAD_LETTERS,
    IS_CONTROL,
    Cluster,
    Host,
    get_option,
    read_dead_letters,
    run_scenario,
    send_inputs,
    wait_for,
)

import tandemlog

LANGUAGE = get_option("--language", "python")


async def run_case():
    cluster = Cluster(3).form_cluster(6)
    host = await Host(cluster, LANGUAGE).wait_joined()
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await send_inputs(client, [("inbox/a", "fail", "out/x")])
        assert await wait_for(lambda: read_dead_letters(client), 30), "no dead letter"
        await (client.trim(DEAD_LETTERS, 1) if IS_CONTROL else client.delete(DEAD_LETTERS))
        await send_inputs(client, [("inbox/b", "fail", "out/x")])
        await asyncio.sleep(40)
        cursors = (await client.stat("inbox/b")).cursors
    run_count = host.list_runs().count("inbox/b 0")
    assert run_count >= 5, f"run_count is {run_count}"
    return run_count > 5, (
        f"the {LANGUAGE} handler ran {run_count} times in 40 s with max_attempts=5;"
        f" hosts/failures is {cursors.get('hosts/failures', 0)}"
    )


run_scenario(run_case)
