"""An inbox expires with waiting inputs while its group is stopped, which a later host must report.

The name is not used again, so no listing has it. --control appends another input after the expiry.
Options: --language.
"""

import asyncio

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    get_option,
    run_scenario,
    send_inputs,
    tandemlog,
    wait_for,
)

INPUT = ("inbox/idle", "ok", "out/replies")


async def run_case():
    cluster = Cluster(1).form_cluster(2)
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await send_inputs(client, [INPUT] * 3)
        rule = ["retention", "set", "--prefix", "inbox/"]
        assert cluster.run_command(*rule, "--max-idle", "5s").returncode == 0

        async def is_expired():
            return (await client.stat("inbox/idle")).first_offset == 3

        assert await wait_for(is_expired, 90), "inbox/idle has not expired"
        assert cluster.run_command(*rule, "--off").returncode == 0
        await send_inputs(client, [INPUT] * IS_CONTROL)
        host = await Host(cluster, get_option("--language", "python")).wait_joined()
        await asyncio.sleep(5)
    log = host.read_log()
    return "inbox/idle" not in log, f"3 inputs have expired, and the host has logged {log!r}"


run_scenario(run_case)
