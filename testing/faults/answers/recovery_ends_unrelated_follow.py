"""`node trust-disk` must not end the follows of a transaction between intact partitions.

An exchange is in doubt, because its receiver's partition is down. The sender's partition then has
no leader while a third partition gets a new history. --control leaves out the command.
--three-partitions adds a stream of another intact partition, which is down with the receiver's.
"""

import asyncio
import itertools
import signal
import sys
import tempfile

from rig import FIRST_PORT, IS_CONTROL, Cluster, run_scenario

from tandemlog import Client, TandemError, Transaction

NODE_COUNT = 7


def choose_roles(cluster):
    """Returns the partitions, the gateway, the rebooted node, and the absent and paused nodes."""
    status = cluster.get_status()
    nodes = {n["id"]: int(n["address"].split(":")[1]) - FIRST_PORT for n in status["nodes"]}
    hosts = [{nodes[r] for r in p["replicas"]} for p in status["partitions"]]
    for sender, receiver, recovered in itertools.permutations(hosts, 3):
        if not sender & receiver and len(recovered & receiver) == len(recovered & sender) == 1:
            gateway, rebooted = min(sender - recovered), min(recovered & receiver)
            receivers = [index for index, each in enumerate(hosts) if each == receiver]
            return (
                [hosts.index(sender), *receivers],
                gateway,
                rebooted,
                sender - {gateway},
                receiver,
            )
    raise AssertionError(f"no suitable partitions in {hosts}")


async def run_test():
    cluster = Cluster(NODE_COUNT, java_options="-XX:MaxRAM=500m -XX:TieredStopAtLevel=1")
    cluster.form_cluster(2 * NODE_COUNT)
    partitions, gateway, rebooted_node, absent_nodes, paused_nodes = choose_roles(cluster)
    stream_count = 3 if "--three-partitions" in sys.argv else 2
    streams = [cluster.find_names("agent", partitions[index])[0] for index in range(stream_count)]
    reader, writer = (Client(cluster.get_addresses([gateway]), pin_gateway=True) for _ in range(2))

    def create_exchange(text):
        transaction = Transaction()
        for stream in streams:
            transaction.append(stream, text)
        return transaction

    await writer.commit(create_exchange("before"))
    follow = reader.follow(streams[0])
    await anext(follow)
    cluster.signal_nodes(signal.SIGSTOP, *paused_nodes)
    in_doubt = writer.commit(create_exchange("in doubt"), timeout=0.3)
    await asyncio.gather(in_doubt, return_exceptions=True)
    cluster.kill_nodes(*absent_nodes, *paused_nodes)
    empty_directory = tempfile.mkdtemp(dir=cluster.continuity_directory)
    cluster.node_options[rebooted_node] = ["--continuity-dir", empty_directory]
    cluster.start_nodes(*paused_nodes)
    await reader.stat_many(cluster.find_names("unused", partitions[1]))
    # The rebooted node regains its proof in the partitions that have a leader.
    await asyncio.sleep(10)
    if not IS_CONTROL:
        arguments = ["node", "trust-disk", cluster.get_addresses([rebooted_node])]
        result = cluster.run_command(*arguments, "--accept-data-loss", nodes=[gateway])
        print(f"the exchange has partitions {partitions[:stream_count]}; {result.stdout}")
        assert result.returncode == 0, result.stderr
    cluster.start_nodes(*absent_nodes)
    await reader.commit(create_exchange("after"), timeout=60)
    try:
        while (await asyncio.wait_for(anext(follow), 30)).text != "after":
            pass
    except TandemError as error:
        return True, f"the follow ended: {error}"
    return False, "the follow went on"


run_scenario(run_test)
