"""A suspect that gets no second connection must not slow the healthy inboxes of its host.

The host's token admits one connection. An input has seen three deaths, so it must run alone. 20
inboxes have a backlog of handlers that take 200 ms, and one has handlers of 8 s. After the first
refusal, the replies must not pause for 3 s. --control has no limit. Options: --language.
"""

import asyncio
import itertools
import os
import secrets

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    get_option,
    run_scenario,
    send_inputs,
    tandemlog,
)

GRANTS = ["read,sender:inbox/", "append,read,sender:consumer-groups/hosts/", "append:out/"]


async def run_case():
    cluster = Cluster(1)
    secret, secret_path = secrets.token_hex(24), cluster.root / "secret"
    secret_path.write_text(secret)
    secret_path.chmod(0o600)
    os.environ["TANDEM_SECRET_FILE"] = str(secret_path)
    cluster.wait_healthy = lambda: True  # The rig's request for the status has no credential.
    cluster.form_cluster(4)
    arguments = [word for grant in GRANTS for word in ("--allow", grant)]
    arguments += [] if IS_CONTROL else ["--max-connections", "1"]
    result = cluster.run_command("token", "create", "hosts", *arguments)
    assert result.returncode == 0, result.stderr
    async with tandemlog.connect(cluster.get_addresses(), credential=secret) as client:
        suspect = tandemlog.Transaction(sender="out/suspect").append("inbox/suspect", "ok")
        for name, value in ("owner", 7), ("counted", 1), ("suspect-attempts", 2):
            suspect.set_cursor("inbox/suspect", f"hosts/{name}", value)
        await client.commit(suspect)
        host = Host(cluster, get_option("--language", "python"), token=result.stdout.strip())
        await host.wait_joined()
        await asyncio.sleep(10)
        inputs = [(f"inbox/{index % 20}", "sleep 200", "out/fast") for index in range(6000)]
        await send_inputs(client, inputs + [("inbox/slow", "sleep 8000", "out/slow")] * 20)
        await asyncio.sleep(40)
        times = [record.timestamp / 1e6 async for record in client.read("out/fast")]
    assert IS_CONTROL or "runs alone" in host.read_log(), "the suspect was not isolated"
    max_pause = max(later - earlier for earlier, later in itertools.pairwise(times))
    return max_pause > 3, (
        f"{len(times) / (times[-1] - times[0]):.0f} healthy replies a second;"
        f" the longest pause was {max_pause:.1f} s"
    )


run_scenario(run_case)
