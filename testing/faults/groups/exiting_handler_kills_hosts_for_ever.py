"""An input whose handler calls sys.exit or System.exit must become a dead letter.

One host is restarted after each exit. The inbox has the fatal input, and a healthy one behind it.
--control exits with os._exit or Runtime.halt. Options: --language, --exits N (the limit, 15),
and --command quit-later, with which a Java handler exits on another thread.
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
    tandemlog,
    wait_for,
)

LANGUAGE = get_option("--language", "python")


async def run_case():
    cluster = Cluster(1).form_cluster(4)
    host, exit_count = await Host(cluster, LANGUAGE).wait_joined(), 0
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for command in "exit 0" if IS_CONTROL else get_option("--command", "quit"), "ok":
            await send_inputs(client, [("inbox/a", command, "out/replies")])

        async def is_finished():
            nonlocal host, exit_count
            cursors = (await client.stat("inbox/a")).cursors
            if not host.is_running():
                exit_count += 1
                log_step("exit", host.process.returncode, cursors)
                host = Host(cluster, LANGUAGE)
            return cursors.get("hosts") == 2 or exit_count == get_option("--exits", 15)

        assert await wait_for(is_finished, 600, 0.3)
        reply_count, dead_letters = (
            await count_records(client, "out/"),
            await read_dead_letters(client),
        )
    return (
        reply_count != 1,
        f"{LANGUAGE}: {exit_count} exits; {reply_count} replies to the next input;"
        f" dead letters {dead_letters}",
    )


run_scenario(run_case)
