"""After `partition recover`, commits are acknowledged while one of three replicas holds them.

Two of three disks are replaced, and `recover` succeeds. The survivor then acknowledges commits
while both other replicas are paused. The survivor is killed next, and a search of the three data
directories shows which have the acknowledged records.

--control waits for `healthy` after the first recovery. `--pause 0` pauses no node.
"""

import asyncio
import shutil
import signal
import subprocess

from rig import IS_CONTROL, Cluster, get_option, run_scenario, wait_until

from tandemlog import Client, CommitResult, Transaction

MARKER = "written-after-the-recovery"
BACKLOG_MIB, IS_PAUSED = get_option("--backlog-mib", 400), get_option("--pause", 1)


def has_marker(cluster, node):
    arguments = ["grep", "-rqaF", MARKER, cluster.root / f"data-{node}"]
    return subprocess.run(arguments).returncode == 0


async def run_test():
    cluster = Cluster().form_cluster(3)
    client = Client(cluster.get_addresses([0]), pin_gateway=True)
    for _ in range(BACKLOG_MIB):
        await client.commit(Transaction().append("orders", bytes(1 << 20)))
    await asyncio.sleep(2)
    cluster.kill_nodes(1, 2)
    for node in (1, 2):
        shutil.rmtree(cluster.root / f"data-{node}")
    arguments = ["partition", "recover", "--lost", cluster.get_addresses([1, 2])]
    arguments.append("--accept-data-loss")
    assert wait_until(lambda: cluster.run_command(*arguments, nodes=[0]).returncode == 0, 60)
    cluster.start_nodes(1, 2)

    def get_replica_counts():
        return {len(p["replicas"] + p["learners"]) for p in cluster.get_status()["partitions"]}

    assert wait_until(lambda: get_replica_counts() == {3}, 60), "the new disks got no replicas"
    assert not IS_CONTROL or cluster.wait_healthy()
    await client.stat("orders")
    print("status:", cluster.get_status()["summary"], cluster.get_status()["partitions"])
    if IS_PAUSED:
        cluster.signal_nodes(signal.SIGSTOP, 1, 2)
    commits = [client.commit(Transaction().append("orders", MARKER), timeout=3) for _ in range(20)]
    results = await asyncio.gather(*commits, return_exceptions=True)
    cluster.kill_nodes(0)
    cluster.signal_nodes(signal.SIGCONT, 1, 2)
    await asyncio.sleep(3)
    acknowledged_count = sum(isinstance(result, CommitResult) for result in results)
    copy_count = sum(has_marker(cluster, node) for node in range(3))
    return acknowledged_count > 0 and (copy_count < 2 or IS_PAUSED), (
        f"{acknowledged_count} of 20 commits were acknowledged with {2 * IS_PAUSED} of 3 replicas"
        f" paused; {copy_count} of 3 disks hold any of their records"
    )


run_scenario(run_test)
