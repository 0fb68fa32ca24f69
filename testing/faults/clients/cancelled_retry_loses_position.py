"""A timed-out Java transaction must keep its position although a retry's future was cancelled.

Three nodes have one replica per partition, and one is killed. A Java client submits 40 MB for one
of its streams with a timeout of 2 s, retries each object, cancels those futures, and commits to a
healthy stream. Once the cluster is healthy, it commits one more transaction, which must be refused,
and then every object again. --control omits the cancelled retries.
"""

import asyncio
import subprocess
import time

import rig

import tandemlog


async def find_streams(cluster):
    """Returns an unavailable stream and an available one."""
    streams = [f"inbox-{index}" for index in range(60)]
    async with tandemlog.connect(cluster.get_addresses(), request_timeout=3) as client:
        states = await asyncio.gather(*map(client.stat, streams), return_exceptions=True)
    has_failed = [isinstance(state, tandemlog.TandemError) for state in states]
    return streams[has_failed.index(True)], streams[has_failed.index(False)]


def run_outage():
    cluster = rig.Cluster(3).initialize("--partitions", "6", "--replicas", "1")
    cluster.stop_node(2)
    command = rig.get_java_command(
        rig.SCRIPT_DIRECTORY / "CancelledRetry.java",
        *(cluster.get_addresses(), *asyncio.run(find_streams(cluster)), not rig.IS_CONTROL),
    )
    java = rig.start_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    codes = java.stdout.readline().strip()
    assert codes == "[TIMEOUT]", codes
    time.sleep(8)
    cluster.start_node(2)
    assert cluster.wait_until_healthy(), "the cluster is not healthy"
    code, misplaced_count = java.communicate("\n", 120)[0].split()
    return (code, misplaced_count) != ("ABORTED", "0"), (
        f"the later commit got the error {code}; {misplaced_count} of 401 are out of order"
    )


rig.run_scenario(run_outage)
