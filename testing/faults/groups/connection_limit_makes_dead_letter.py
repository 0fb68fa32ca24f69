"""A blocking handler's input must not become a dead letter if the token limits connections.

Three hosts on three nodes share a token whose --max-connections admits just them.
The handler blocks for 15 s. --control creates the tokens without the limit.
"""

import os
import secrets

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    count_records,
    get_option,
    read_dead_letters,
    run_scenario,
    send_inputs,
    tandemlog,
    wait_for,
)

LANGUAGE = get_option("--language", "python")
NODE_COUNT = get_option("--nodes", 3)
HOST_COUNT = get_option("--hosts", 3)
GRANTS = ["read,sender:inbox/", "append,read,sender:consumer-groups/hosts/", "append:out/"]


async def run_case():
    cluster = Cluster(NODE_COUNT)
    secret, secret_path = secrets.token_hex(24), cluster.root / "secret"
    secret_path.write_text(secret)
    secret_path.chmod(0o600)
    os.environ["TANDEM_SECRET_FILE"] = str(secret_path)
    cluster.wait_healthy = lambda: True  # The rig's request for the status has no credential.
    cluster.form_cluster(6)
    arguments = [word for grant in GRANTS for word in ("--allow", grant)]
    arguments += [] if IS_CONTROL else ["--max-connections", str(-(-HOST_COUNT // NODE_COUNT))]
    result = cluster.run_command("token", "create", "hosts", *arguments)
    assert result.returncode == 0, result.stderr
    hosts = []
    for _ in range(HOST_COUNT):
        hosts.append(await Host(cluster, LANGUAGE, token=result.stdout.strip()).wait_joined())
    async with tandemlog.connect(cluster.get_addresses(), credential=secret) as client:
        await send_inputs(client, [("inbox/1", get_option("--command", "block 15000"), "out/1")])

        async def is_finished():
            return await count_records(client, "out/") or await read_dead_letters(client)

        await wait_for(is_finished, get_option("--seconds", 150), 1)
        reply_count, dead_letters = (
            await count_records(client, "out/"),
            await read_dead_letters(client),
        )
    for host in hosts:
        print(host.process.poll(), host.read_log()[-1500:])
    return not reply_count, (
        f"{reply_count} replies after {sum(len(host.list_runs()) for host in hosts)} handler calls;"
        f" dead letters {dead_letters}"
    )


run_scenario(run_case)
