"""A transaction that is denied on its retransmission is never finished, and blocks its sender for
ever.

An agent's token covers `team-a/`. It sends one exchange to a stream of `team-b/` while its gateway
is paused, so the client moves and sends it again. Its later exchanges are permitted. The retry
window is shortened to 5 s, to show that the denied one does not expire. --control lets the gateway
answer the denied exchange before the pause. --java uses `tandem commit` instead of the Python
client, and pauses every node for 2 s, as its gateway is unknown.
"""

import asyncio
import json
import os
import signal
import sys

from rig import FIRST_PORT, IS_CONTROL, TANDEM, Cluster, run_scenario, wait_until

import tandemlog
from tandemlog import Transaction

USES_JAVA = "--java" in sys.argv


async def run_test():
    cluster = Cluster(options=["--retry-window", "5s"])
    (cluster.root / "secret").write_text("test-secret-" + "x" * 32)
    secret_options = ["--secret-file", str(cluster.root / "secret")]
    cluster.options += secret_options
    cluster.start_nodes(0, 1, 2)
    init_arguments = [
        "cluster",
        "init",
        "--expected-nodes",
        "3",
        "--partitions",
        "6",
        *secret_options,
    ]
    assert wait_until(lambda: cluster.run_command(*init_arguments).returncode == 0, 90)
    token = cluster.run_command(
        "token", "create", "team-a", "--allow", "append,read,sender:team-a/", *secret_options
    ).stdout.strip()
    await asyncio.sleep(2)
    client = tandemlog.Client(cluster.get_addresses(), credential=token)
    command = (
        await asyncio.create_subprocess_exec(
            TANDEM,
            "commit",
            "--servers",
            cluster.get_addresses(),
            "--timeout",
            "10s",
            env=os.environ | {"TANDEM_TOKEN": token},
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.DEVNULL,
        )
        if USES_JAVA
        else None
    )

    async def commit_exchange(sender, receiver):
        if command:
            command.stdin.write(
                json.dumps(
                    {"appends": [{"stream": name, "data": "x"} for name in (sender, receiver)]}
                ).encode()
                + b"\n"
            )
            result = json.loads(await command.stdout.readline())
            return (
                f"{result['error']} ({result['status']})" if "error" in result else result["status"]
            )
        try:
            await client.commit(Transaction().append(sender, "x").append(receiver, "x"), timeout=10)
            return "committed"
        except tandemlog.TandemError as error:
            return f"{error.code.name} ({'failed' if error.is_outcome_known else 'unknown'})"

    assert await commit_exchange("team-a/1", "team-a/2") == "committed"
    denied = asyncio.create_task(commit_exchange("team-a/1", "team-b/1"))
    if IS_CONTROL:
        await denied
    paused_nodes = (
        range(3) if USES_JAVA else [int(client.gateway_address.rpartition(":")[2]) - FIRST_PORT]
    )
    cluster.signal_nodes(signal.SIGSTOP, *paused_nodes)
    for node in paused_nodes:
        os.waitpid(cluster.processes[node].pid, os.WUNTRACED)
    await asyncio.sleep(2)
    cluster.signal_nodes(signal.SIGCONT, *paused_nodes)
    print("denied exchange:", await denied)
    outcomes = [await commit_exchange("team-a/1", "team-a/2") for _ in range(4)]
    assert await commit_exchange("team-a/3", "team-a/2") == "committed"
    if command:
        command.kill()
    else:
        print(client.statistics)
    return set(outcomes) != {"committed"}, f"the sender's next exchanges got {outcomes}"


run_scenario(run_test)
