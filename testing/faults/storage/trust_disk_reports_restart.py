#!/usr/bin/env python3
"""A follower is halted, the other one has a new disk, and all nodes have restarted.
`node trust-disk --all` must not report a restart, since none happens while it runs. It must
refuse, and name `partition recover`, which must make the cluster healthy.

--control keeps the other follower's disk.
"""

import shutil

from rig import IS_CONTROL, Cluster, asyncio, run_scenario, wait_until
from stream_row import append_text, delete_stream_row, find_leader


async def run():
    cluster = Cluster(3, ["--checkpoint-interval", "1s"], max_ram="400m")
    cluster.form_cluster("--partitions", "1")
    await append_text(cluster, "first")
    await asyncio.sleep(3)
    leader = find_leader(cluster)
    halted_node, replaced_node = (leader + 1) % 3, (leader + 2) % 3
    cluster.stop_nodes(leader)
    delete_stream_row(cluster, leader)
    cluster.start_nodes(leader)
    assert cluster.wait_healthy(), "the cluster is not healthy after the restart"
    assert wait_until(lambda: find_leader(cluster) == leader, 200), "the leader has changed"
    await append_text(cluster, "second")
    assert wait_until(lambda: "is halted" in cluster.read_output(halted_node), 30), "no halt"

    cluster.kill_nodes(replaced_node)
    if not IS_CONTROL:
        shutil.rmtree(cluster.get_data_directory(replaced_node))
    cluster.start_nodes(replaced_node)
    await asyncio.sleep(10)
    cluster.kill_nodes(0, 1, 2)
    cluster.start_nodes(0, 1, 2)
    await asyncio.sleep(12)
    result = cluster.run_command("node", "trust-disk", "--all", "--accept-data-loss")
    output = (result.stdout + result.stderr).strip()
    is_refused = result.returncode == 2 and "without the inconsistent replicas" in output
    if not is_refused or "partition recover" not in output or "has restarted" in output:
        return True, f"exit code {result.returncode}: {output}"
    arguments = ["--keep", cluster.get_address(halted_node), "--accept-data-loss"]
    result = cluster.run_command("partition", "recover", *arguments)
    output = (result.stdout + result.stderr).strip()
    is_recovered = result.returncode == 0 and cluster.wait_healthy()
    return not is_recovered, f"exit code {result.returncode}: {output}"


run_scenario(run)
