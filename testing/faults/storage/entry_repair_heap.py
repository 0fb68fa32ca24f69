#!/usr/bin/env python3
"""A killed node replays damaged entries with 4 MiB records. Its two healthy peers exhaust their
heap as they supply those entries.

--control kills and restarts the node without damage.
"""

from rig import (
    IS_CONTROL,
    MIB,
    Cluster,
    log_step,
    os,
    run_scenario,
    tandemlog,
    time,
    wait_until,
)


async def run():
    cluster = Cluster(3, max_ram="200m").form_cluster()
    async with tandemlog.connect(cluster.get_addresses([0, 1])) as client:
        streams = {
            (await client.explain(name))["partition"]: name
            for name in (f"agent-{index}" for index in range(300))
        }.values()
        data = os.urandom(4 * MIB)
        for stream in streams:
            await client.commit(tandemlog.Transaction().append(stream, data))
    time.sleep(1)
    assert all(map(cluster.is_running, range(3)))
    cluster.kill_nodes(2)
    for segment in (
        []
        if IS_CONTROL
        else sorted((cluster.get_data_directory(2) / "tandem/log").glob("*.segment"))[:20]
    ):
        with segment.open("r+b") as file:
            for offset in 1_000_000, 6_000_000:
                file.seek(offset)
                file.write(b"zzzz")
    cluster.start_nodes(2)
    cluster.wait_ready(2)
    wait_until(lambda: sum(map(cluster.is_running, range(3))) < 2, 20)
    exited_nodes = [node for node in range(3) if not cluster.is_running(node)]
    for node in exited_nodes:
        log_step(
            f"node {node} exited with {cluster.processes[node].returncode}:",
            cluster.read_output(node).splitlines()[-1],
        )
    return exited_nodes, f"nodes that exited after the restart of node 2: {exited_nodes}"


run_scenario(run)
