#!/usr/bin/env python3
"""A follower's store loses a stream's row, with valid checksums. No node may exit, and the cluster
must become healthy with every record.

--leader removes the row from the leader's store instead. Both followers then halt, and
`partition recover` restarts the partition from them. With --strict, the leader must give no wrong
answer before that. --control removes nothing.
"""

import sys

from rig import IS_CONTROL, Cluster, asyncio, log_step, run_scenario, wait_until
from stream_row import STREAM, append_text, delete_stream_row, find_leader


async def run():
    cluster = Cluster(3, max_ram="400m").form_cluster("--partitions", "1")
    await append_text(cluster, "first")
    await asyncio.sleep(3)
    leader = find_leader(cluster)
    node = leader if "--leader" in sys.argv else (leader + 1) % 3
    cluster.stop_nodes(node)
    if not IS_CONTROL:
        delete_stream_row(cluster, node)
    cluster.start_nodes(node)
    assert cluster.wait_healthy(), "the cluster is not healthy after the restart"
    assert wait_until(lambda: find_leader(cluster) == leader, 200), "the leader has changed"
    if "--strict" in sys.argv:
        read = cluster.run_command("read", STREAM, timeout_seconds=20)
        is_wrong = read.returncode == 0 and "first" not in read.stdout
        return is_wrong, f"a read exits with {read.returncode}, and prints {read.stdout!r}"
    await append_text(cluster, "second")
    await asyncio.sleep(3)
    if "--leader" in sys.argv and not IS_CONTROL:
        if not wait_until(lambda: "partition recover" in str(cluster.get_status(leader)), 30):
            return True, "status does not advise `partition recover`"
        result = cluster.run_command("partition", "recover", "--accept-data-loss")
        log_step(result.stdout + result.stderr)

    is_healthy = bool(cluster.wait_healthy(leader, 30))
    exited_nodes = [node for node in range(3) if not cluster.is_running(node)]
    output = cluster.run_command("read", STREAM, timeout_seconds=20).stdout
    texts = [text for text in ("first", "second") if text in output]
    summary = cluster.get_status(leader).get("summary")
    return (
        exited_nodes or not is_healthy or len(texts) < 2,
        f"exited nodes {exited_nodes}, records {texts}: {summary}",
    )


run_scenario(run)
