"""A handler that blocks its event loop several times must get its reply, and no dead letter.

The handler makes three synchronous calls of 5 s (--millis), and awaits 0.2 s after each. No host
exits. --control blocks once for 15 s. Options: --language python|typescript, --hosts, --seconds.
"""

import time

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
    hosts = [Host(cluster, LANGUAGE) for _ in range(get_option("--hosts", 4))]
    for host in hosts:
        await host.wait_joined()
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await send_inputs(
            client,
            [
                (
                    "inbox/a",
                    "block 15000" if IS_CONTROL else f"steps {get_option('--millis', 5000)}",
                    "out/replies",
                )
            ],
        )
        start_time, states = time.monotonic(), [None]

        async def is_consumed():
            cursors = (await client.stat("inbox/a")).cursors
            if cursors != states[-1]:
                states.append(cursors)
                log_step(cursors)
            return cursors.get("hosts") == 1

        await wait_for(is_consumed, get_option("--seconds", 180), 0.2)
        reply_count = await count_records(client, "out/")
        dead_letters = await read_dead_letters(client)
    assert all(host.is_running() for host in hosts), "a host has exited"
    isolated_count = sum(host.read_log().count("runs alone") for host in hosts)
    return dead_letters or reply_count != 1, (
        f"{LANGUAGE}, {len(hosts)} hosts, after {time.monotonic() - start_time:.0f} s:"
        f" {sum(len(host.list_runs()) for host in hosts)} calls of the handler, {isolated_count} of"
        f" them isolated; {reply_count} replies; dead letters {dead_letters}"
    )


run_scenario(run_case)
