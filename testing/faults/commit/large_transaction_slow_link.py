"""A large result with a small receipt never commits over node links of 100 Mbit/s.

The script runs in its own network namespace (it needs `unshare`, `ip` and `tc`, and root or user
namespaces). Each direction of each node pair is limited to --mbit. The client's link is unlimited.
One transaction appends --mib MiB to a receiver and a receipt to its sender. The client's gateway
leads neither partition. --control leaves the receipt out, so that the same bytes cross the same
link.
"""

import subprocess
import time
from pathlib import Path

from rig import FIRST_PORT, IS_CONTROL, Cluster, enter_network_namespace, get_option, run_scenario

import tandemlog
from tandemlog import TandemError, Transaction

LINK_MBIT = get_option("--mbit", 100)
RESULT_MIB = get_option("--mib", 12)


def run_tc(arguments):
    subprocess.run(["tc", *arguments.split()], check=True, stderr=subprocess.DEVNULL)


def limit_node_links(cluster):
    """Limits both directions of the established connections, which are the nodes' sessions while no
    client runs.
    """
    port_pairs = set()
    for line in (
        Path("/proc/net/tcp").read_text().splitlines()[1:]
        + Path("/proc/net/tcp6").read_text().splitlines()[1:]
    ):
        _, local_address, remote_address, state = line.split()[:4]
        ports = tuple(int(address.split(":")[1], 16) for address in (local_address, remote_address))
        if state == "01" and any(FIRST_PORT <= port < FIRST_PORT + cluster.size for port in ports):
            port_pairs.add(ports)
    assert len(port_pairs) == 6, f"expected 3 sessions, found the sockets {port_pairs}"
    run_tc("qdisc add dev lo root handle 1: htb")
    for index, (source_port, target_port) in enumerate(port_pairs, 1):
        run_tc(f"class add dev lo parent 1: classid 1:{index} htb rate {LINK_MBIT}mbit")
        run_tc(
            f"filter add dev lo parent 1: protocol ip u32 match ip sport {source_port} 0xffff "
            f"match ip dport {target_port} 0xffff flowid 1:{index}"
        )


async def run_test():
    cluster = Cluster(java_options="-XX:MaxRAM=2g").form_cluster(12)
    time.sleep(3)
    status = cluster.get_status()
    leaders = [partition["leader"] for partition in status["partitions"]]
    gateway, sender_node, receiver_node = status["nodes"]
    [sender] = cluster.find_names("sender", leaders.index(sender_node["id"]))
    [receiver] = cluster.find_names("receiver", leaders.index(receiver_node["id"]))
    limit_node_links(cluster)
    client = tandemlog.Client(gateway["address"], pin_gateway=True)
    await client.commit(Transaction().append(sender, "receipt").append(receiver, "result"))
    transaction = Transaction() if IS_CONTROL else Transaction().append(sender, "receipt")
    for _ in range(RESULT_MIB):
        transaction.append(receiver, bytes(1 << 20))
    start_time = time.monotonic()
    try:
        await client.commit(transaction, timeout=get_option("--timeout", 60))
        outcome = "committed"
    except TandemError as error:
        outcome = error.code.name
        print(error.message)
    terms = [partition["term"] for partition in status["partitions"]]
    has_same_terms = terms == [
        partition["term"] for partition in cluster.get_status().get("partitions", [])
    ]
    return outcome != "committed", (
        f"the outcome was {outcome} after {time.monotonic() - start_time:.1f} s and "
        f"{client.statistics.aborts} aborts, "
        f"{'without' if has_same_terms else 'with'} elections"
    )


enter_network_namespace()
run_scenario(run_test)
