"""A timed-out Java transaction without a key must keep its position after a cancelled retry.

Three nodes have one replica per partition, and one is killed. A Java client's commit for one of its
streams ends with TIMEOUT and an unknown outcome. The client retries that object and cancels the
future, whose timeout passes during the outage. Once the cluster is healthy, it commits a second
transaction, which must be refused, and then both objects again. --control omits the cancelled
retry, so nothing is refused.
"""

import asyncio
import signal
import subprocess
import time

import rig

import tandemlog


async def find_unavailable_stream(cluster):
    streams = [f"inbox-{index}" for index in range(60)]
    async with tandemlog.connect(cluster.get_addresses(), request_timeout=3) as client:
        states = await asyncio.gather(*map(client.stat, streams), return_exceptions=True)
    return streams[[isinstance(state, tandemlog.TandemError) for state in states].index(True)]


def run_outage():
    cluster = rig.Cluster(3).initialize("--partitions", "6", "--replicas", "1")
    cluster.stop_node(2)
    stream = asyncio.run(find_unavailable_stream(cluster))
    command = rig.get_java_command(
        rig.SCRIPT_DIRECTORY / "CancelledKeylessRetry.java",
        *(cluster.get_address(0), stream, not rig.IS_CONTROL),
    )
    java = rig.start_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    java.stdout.readline()
    # Pausing both gateways keeps the transaction in flight until its timeout of 200 ms.
    for node in (0, 1):
        cluster.processes[node].send_signal(signal.SIGSTOP)
    print(file=java.stdin, flush=True)
    outcome = java.stdout.readline().strip()
    for node in (0, 1):
        cluster.processes[node].send_signal(signal.SIGCONT)
    assert outcome == "TIMEOUT false", outcome
    time.sleep(15)
    cluster.start_node(2)
    assert cluster.wait_until_healthy(), "the cluster is not healthy"
    code, first_offset, second_offset = java.communicate("\n", 120)[0].split()
    # The client drops only a transaction that it is not sending at the timeout.
    is_undropped = (code, first_offset, second_offset) == ("null", "0", "1")
    assert rig.IS_CONTROL or not is_undropped, "the client did not drop the transaction"
    expected_code = "null" if rig.IS_CONTROL else "ABORTED"
    return (code, first_offset, second_offset) != (expected_code, "0", "1"), (
        f"the transaction with no error but TIMEOUT has offset {first_offset},"
        f" and its sender's later one has offset {second_offset}, after the error {code}"
    )


rig.run_scenario(run_outage)
