"""Replies that wait for an outage must not become dead letters if the host's token limits follows.

One host has 100 inboxes, and a token with --max-follows 100 (option --limit). Each has one input.
--trigger outage: the partition of the replies' stream has no majority for 90 s.
--trigger quota: that stream's prefix has a full --max-stored for 90 s, on one node.
--control creates the token without the limit. Options: --language python|java|typescript.
"""

import asyncio
import os
import secrets

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    choose_outage,
    count_records,
    get_option,
    read_dead_letters,
    run_scenario,
    send_inputs,
    tandemlog,
    wait_for,
)

LANGUAGE = get_option("--language", "python")
IS_OUTAGE = get_option("--trigger", "quota") == "outage"
INBOX_COUNT = 100
GRANTS = ["read,sender:inbox/", "append,read,sender:consumer-groups/hosts/", "append:out/"]


def run_checked(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout.strip()


async def run_case():
    cluster = Cluster(5 if IS_OUTAGE else 1)
    secret, secret_path = secrets.token_hex(24), cluster.root / "secret"
    secret_path.write_text(secret)
    secret_path.chmod(0o600)
    os.environ["TANDEM_SECRET_FILE"] = str(secret_path)
    cluster.wait_healthy = lambda: True  # The rig's request for the status has no credential.
    cluster.form_cluster(10)
    arguments = [word for grant in GRANTS for word in ("--allow", grant)]
    arguments += [] if IS_CONTROL else ["--max-follows", get_option("--limit", "100")]
    token = run_checked(cluster, "token", "create", "hosts", *arguments)
    inboxes, reply_stream = [f"inbox/{index}" for index in range(INBOX_COUNT)], "out/1"
    if IS_OUTAGE:
        assert await wait_for(
            lambda: '"healthy":true' in run_checked(cluster, "status", "--json"), 60
        )
        nodes, blocked_partition, available_partition = choose_outage(cluster)
        inboxes = cluster.find_names("inbox/a", available_partition, INBOX_COUNT)
        [reply_stream] = cluster.find_names("out/a", blocked_partition)
    async with tandemlog.connect(cluster.get_addresses(), credential=secret) as client:

        async def is_finished(expected_count):
            letter_count = len(await read_dead_letters(client))
            return await count_records(client, "out/") + letter_count == expected_count

        host = await Host(cluster, LANGUAGE, token=token).wait_joined()
        await send_inputs(client, [(inbox, "ok", reply_stream) for inbox in inboxes])
        assert await wait_for(lambda: is_finished(INBOX_COUNT), 30, 0.5), "the limit is too low"
        # The handlers take 3 s, so that the fault begins before their replies.
        if not IS_OUTAGE:
            run_checked(cluster, "quota", "set", "--prefix", "out/", "--max-stored", "1KB")
            await asyncio.sleep(5)
        await send_inputs(client, [(inbox, "sleep 3000", reply_stream) for inbox in inboxes])
        if IS_OUTAGE:
            cluster.kill_nodes(*nodes)
        await asyncio.sleep(get_option("--seconds", 90))
        if IS_OUTAGE:
            cluster.start_nodes(*nodes)
            await asyncio.sleep(20)
        else:
            run_checked(cluster, "quota", "remove", "--prefix", "out/")
        await wait_for(lambda: is_finished(2 * INBOX_COUNT), 60, 1)
        reply_count = await count_records(client, "out/") - INBOX_COUNT
        dead_letters = await read_dead_letters(client)
    return reply_count < INBOX_COUNT, (
        f"{LANGUAGE}: {reply_count} of {INBOX_COUNT} replies; {host.read_log().count(' failed')}"
        f" failed attempts; {len(dead_letters)} dead letters {list(dead_letters.values())[:1]}"
    )


run_scenario(run_case)
