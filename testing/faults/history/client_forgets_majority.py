#!/usr/bin/env python3
"""Cuts one zone of three (two nodes of six) off from the other nodes. The clients were given one
address, in that zone.

The clients can reach every node, and every partition keeps its majority, so each client must move
and go on committing. --control also gives the clients one address in another zone. Exit codes: 0
every client committed during the cut, 1 one did not, 2 the set-up failed.
"""

import asyncio
import json
import os
import subprocess
import sys
import traceback

import netrig

sys.path.insert(0, "clients/python/src")
import tandemlog

CUT_ZONE, OTHER_ZONES, PYTHON_COUNT, JAVA_COUNT, TIMEOUT_SECONDS = (0, 1), (2, 3, 4, 5), 18, 8, 30


async def commit_with_python(client, stream):
    try:
        await client.commit(
            tandemlog.Transaction().append(stream, "record"), timeout=TIMEOUT_SECONDS
        )
        return None
    except tandemlog.TandemError as error:
        return error.message


async def commit_with_java(process, stream):
    process.stdin.write(
        json.dumps({"appends": [{"stream": stream, "data": "record"}]}).encode() + b"\n"
    )
    return json.loads(await process.stdout.readline()).get("message")


async def run_scenario():
    servers = cluster.get_addresses([0, 2] if "--control" in sys.argv else [0])
    clients = [tandemlog.Client(servers) for _ in range(PYTHON_COUNT)]
    processes = [
        await asyncio.create_subprocess_exec(
            "bin/tandem",
            "commit",
            "--servers",
            servers,
            "--timeout",
            f"{TIMEOUT_SECONDS}s",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            env=os.environ | {"TANDEM_JAVA_OPTS": "-Xmx128m"},
        )
        for _ in range(JAVA_COUNT)
    ]

    async def commit_everywhere():
        return await asyncio.gather(
            *[
                commit_with_python(client, f"python-{index}")
                for index, client in enumerate(clients)
            ],
            *[
                commit_with_java(process, f"java-{index}")
                for index, process in enumerate(processes)
            ],
        )

    try:
        assert not any(await commit_everywhere()), "a commit failed before the cut"
        zone_client_count = sum(
            client.gateway_address in cluster.get_addresses(CUT_ZONE).split(",")
            for client in clients
        )
        assert zone_client_count, "no client has its gateway in the zone"
        for targets, sources in ((CUT_ZONE, OTHER_ZONES), (OTHER_ZONES, CUT_ZONE)):
            for target in targets:
                cluster.set_rules(target, [(source, "drop") for source in sources])
        await asyncio.sleep(8)
        assert (await asyncio.to_thread(cluster.call, 2, "/v1/streams", None, 20))[0] == 200, (
            "the majority does not serve every partition"
        )
        errors = await commit_everywhere()
    finally:
        for process in processes:
            process.kill()
            await process.wait()
    for error in set(filter(None, errors)):
        print(error)
    return int(any(errors)), (
        f"{'BROKEN' if any(errors) else 'held'}: {sum(map(bool, errors[:PYTHON_COUNT]))} of "
        f"the {zone_client_count} Python clients with a gateway in the zone, "
        f"and {sum(map(bool, errors[PYTHON_COUNT:]))} of {JAVA_COUNT} Java clients, could "
        f"not commit for {TIMEOUT_SECONDS} s"
    )


netrig.enter_namespace()
cluster = netrig.Cluster(6)
try:
    cluster.node_options = {node: ["--zone", "abc"[node // 2]] for node in range(6)}
    cluster.form()
    exit_code, verdict = asyncio.run(run_scenario())
except Exception as error:
    traceback.print_exc()
    exit_code, verdict = 2, f"inconclusive: {error!r}"
finally:
    cluster.close()
print(verdict)
sys.exit(exit_code)
