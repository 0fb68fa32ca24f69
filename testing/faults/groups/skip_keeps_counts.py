"""After an operator skips a fatal input, the next one becomes a dead letter without any attempt.

An input kills four hosts, and the group stays stopped. The operator skips that input by setting
the position cursor, as the guide says, and starts a host. The next input must be answered.
--control skips after two deaths. Options: --language python|java|typescript.
"""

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


async def run_case():
    cluster = Cluster(3).form_cluster(6)
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await send_inputs(client, [("inbox/a", "exit 0", "out/replies")])
        await send_inputs(client, [("inbox/a", "ok", "out/replies")])
        for _ in range(2 if IS_CONTROL else 4):
            host = Host(cluster, LANGUAGE)
            assert await wait_for(lambda host=host: not host.is_running(), 40), (
                "the host has not exited"
            )
        await client.commit(tandemlog.Transaction().set_cursor("inbox/a", "hosts", 1))
        log_step((await client.stat("inbox/a")).cursors)
        host = await Host(cluster, LANGUAGE).wait_joined()

        async def is_consumed():
            return (await client.stat("inbox/a")).cursors["hosts"] == 2

        assert await wait_for(is_consumed, 40), "the second input is not consumed"
        dead_letters = await read_dead_letters(client)
        reply_count = await count_records(client, "out/")
    return reply_count != 1, (
        f"the healthy input had {len(host.list_runs())} attempts and {reply_count} replies;"
        f" dead letters: {dead_letters}"
    )


run_scenario(run_case)
