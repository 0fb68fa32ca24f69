"""A host whose token lacks a right does not fail, and keeps its share of the inboxes unanswered.

Two hosts share 100 inboxes. One has the grants of the guide. The token of the other lacks `sender`
on the inboxes (--mode sender), or may read only a part of the prefix (--mode read). That host must
end, or else all inputs must be answered. --control gives both the grants of the guide.
Options: --language python|java|typescript.
"""

import asyncio
import os
import secrets

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    count_records,
    get_option,
    run_scenario,
    send_inputs,
    wait_for,
)

import tandemlog

LANGUAGE = get_option("--language", "python")
MODE = "complete" if IS_CONTROL else get_option("--mode", "sender")
INBOX_GRANTS = {
    "complete": "read,sender:inbox/",
    "sender": "read:inbox/",
    "read": "read,sender:inbox/a",
}
OTHER_GRANTS = ["--allow", "append,read,sender:consumer-groups/hosts/", "--allow", "append:out/"]


async def run_case():
    cluster = Cluster(3)
    secret, secret_path = secrets.token_hex(24), cluster.root / "secret"
    secret_path.write_text(secret)
    secret_path.chmod(0o600)
    os.environ["TANDEM_SECRET_FILE"] = str(secret_path)
    cluster.wait_healthy = lambda: True  # The rig's request for the status has no credential.
    cluster.form_cluster(6)
    hosts = []
    for name in ("complete", MODE):
        arguments = ["token", "create", f"host-{len(hosts)}", "--allow", INBOX_GRANTS[name]]
        result = cluster.run_command(*arguments, *OTHER_GRANTS)
        assert result.returncode == 0, result.stderr
        hosts.append(Host(cluster, LANGUAGE, token=result.stdout.strip()))
    await hosts[0].wait_joined()
    await asyncio.sleep(5)
    async with tandemlog.connect(cluster.get_addresses(), credential=secret) as client:
        await send_inputs(client, [(f"inbox/b{i}", "ok", "out/replies") for i in range(100)])

        async def is_answered():
            return await count_records(client, "out/") == 100

        await wait_for(is_answered, 45)
        reply_count = await count_records(client, "out/")
    return reply_count < 100, (
        f"{reply_count} of 100 inputs were answered in 45 s; the second {LANGUAGE} host is"
        f" {'' if hosts[1].is_running() else 'not '}running, and has logged"
        f" {hosts[1].read_log().count('cannot consume')} errors"
    )


run_scenario(run_case)
