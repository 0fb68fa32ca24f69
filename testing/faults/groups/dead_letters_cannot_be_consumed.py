"""A second group on the default dead-letter stream joins, and never gets an input.

The group "hosts" moves one input to consumer-groups/hosts/dead-letters. The group "retry" has that
name as its prefix. It must handle the dead letter, or refuse the prefix. --control gives it the
prefix of an ordinary stream with one record. Options: --language python|java|typescript.
"""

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
    await Host(cluster, LANGUAGE, attempts=1).wait_joined()
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await send_inputs(client, [("inbox/a", "fail", "out/x"), ("other/a", "ok", "out/x")])
        assert await wait_for(lambda: read_dead_letters(client), 20), "no dead letter"
    prefix = "other/a" if IS_CONTROL else DEAD_LETTERS
    host = Host(cluster, LANGUAGE, prefix=prefix, group="retry")
    await wait_for(lambda: host.list_runs() or not host.is_running(), 20)
    return host.is_running() and not host.list_runs(), (
        f"the {LANGUAGE} host on {prefix} has printed {host.output_path.read_text().split()[:3]},"
        f" and is {'running' if host.is_running() else 'not running'}"
    )


run_scenario(run_case)
