"""Four orderly closes during a long handler make a dead letter, although no host has died.

The handler takes 40 s. Each of four hosts is closed with GroupMember.close() while it runs, as in
a rolling deployment, and exits normally. The fifth host must answer the input.
--control closes only two hosts. Options: --language python|java|typescript.
"""

import signal

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    count_records,
    get_option,
    log_step,
    read_dead_letters,
    run_scenario,
    send_inputs,
    wait_for,
)

import tandemlog

LANGUAGE = get_option("--language", "python")
CLOSE_COUNT = 2 if IS_CONTROL else 4


async def run_case():
    cluster = Cluster(3).form_cluster(6)
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await send_inputs(client, [("inbox/a", "sleep 40000", "out/replies")])
        for _ in range(CLOSE_COUNT):
            host = await Host(cluster, LANGUAGE).wait_joined()
            assert await wait_for(host.list_runs, 20), "the handler has not started"
            host.process.send_signal(signal.SIGTERM)
            assert await wait_for(lambda host=host: not host.is_running(), 38), (
                "the host has not ended"
            )
            log_step("exit code", host.process.returncode, (await client.stat("inbox/a")).cursors)
        await Host(cluster, LANGUAGE).wait_joined()

        async def is_consumed():
            return (await client.stat("inbox/a")).cursors.get("hosts") == 1

        assert await wait_for(is_consumed, 60), "the input is not consumed"
        dead_letters = await read_dead_letters(client)
        reply_count = await count_records(client, "out/")
    return dead_letters, (
        f"after {CLOSE_COUNT} closes of {LANGUAGE} hosts, the input has {reply_count} replies;"
        f" dead letters: {dead_letters}"
    )


run_scenario(run_case)
