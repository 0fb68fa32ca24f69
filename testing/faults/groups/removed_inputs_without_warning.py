"""A group skips trimmed and expired inputs without the promised warning.

The group runs, and is then stopped. Three inboxes get inputs, of which some are removed:
inbox/new is new and loses 3 of 5, inbox/all loses all its 3 waiting inputs, and inbox/idle expires
with 3 waiting inputs. The next host must name each of them in its log. --control instead trims 3 of
5 waiting inputs of an inbox with a position. Options: --language python|java|typescript.
"""

import asyncio
import signal

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    count_records,
    get_option,
    log_step,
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

        async def append_inputs(inbox, count):
            await send_inputs(client, [(inbox, "ok", "out/replies")] * count)

        async def has_replies(count):
            return await count_records(client, "out/") >= count

        for inbox in ("inbox/all", "inbox/idle", "inbox/old"):
            await append_inputs(inbox, 1)
        assert await wait_for(lambda: has_replies(3), 20), "no first replies"
        host.process.send_signal(signal.SIGTERM)
        assert await wait_for(lambda: not host.is_running(), 20), "the host has not ended"
        if IS_CONTROL:
            inboxes, expected_count = ["inbox/old"], 5
            await append_inputs("inbox/old", 5)
            await client.trim("inbox/old", 4)
        else:
            inboxes, expected_count = ["inbox/new", "inbox/all", "inbox/idle"], 6
            await append_inputs("inbox/new", 5)
            await client.trim("inbox/new", 3)
            await append_inputs("inbox/all", 3)
            await client.trim("inbox/all", 4)
            await append_inputs("inbox/idle", 3)
            rule = ["retention", "set", "--prefix", "inbox/idle"]
            assert cluster.run_command(*rule, "--max-idle", "5s").returncode == 0

            async def is_expired():
                return (await client.stat("inbox/idle")).first_offset == 4

            assert await wait_for(is_expired, 90), "inbox/idle has not expired"
            assert cluster.run_command(*rule, "--off").returncode == 0
            await append_inputs("inbox/idle", 1)
        host = await Host(cluster, LANGUAGE).wait_joined()
        assert await wait_for(lambda: has_replies(expected_count), 20), "no later replies"
        await asyncio.sleep(5)
        log_step({lag.stream: lag.lag for lag in await client.list_lags("inbox/", "hosts")})
    silent_inboxes = [inbox for inbox in inboxes if inbox not in host.read_log()]
    return silent_inboxes, (
        f"{len(inboxes)} inboxes lost 3 waiting inputs each; the {LANGUAGE} host logged nothing"
        f" about {silent_inboxes}"
    )


run_scenario(run_case)
