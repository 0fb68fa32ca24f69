"""After a recovery, a repeated key must not be a duplicate with the offset of a lost record.

Keyed exchanges commit while the cluster has one partition. It then grows from three nodes to seven,
which splits that partition and moves the children. One child loses two disks, and its third node
has a disk from before the exchanges. After `partition recover`, each exchange from a sender in an
intact partition to a receiver in the recovered one is repeated. With --control the exchanges commit
after the splits.
"""

import collections
import sys
import time

sys.path.insert(0, "testing/faults/rigs")
from servers import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES, SURVIVOR, COPY = range(7), 0, 20
NAMES = [f"agent-{index}" for index in range(40)]


def create_exchange(sender, receiver):
    key = f"{sender} to {receiver}"
    return {
        "idempotency_key": key,
        "appends": [{"stream": name, "data": key} for name in (sender, receiver)],
    }


def get_hosts(servers):
    status = servers.get_status(1)
    if not status.get("healthy"):
        return None
    nodes = {each["id"]: int(each["address"].split(":")[1]) - BASE_PORT for each in status["nodes"]}
    return {
        each["id"]: {nodes[replica] for replica in each["replicas"]}
        for each in status["partitions"]
    }


def wait_for_stable_hosts(servers):
    hosts, stable_count = None, 0
    for _ in range(120):
        time.sleep(1)
        previous, hosts = hosts, get_hosts(servers)
        stable_count = stable_count + 1 if hosts and hosts == previous else 0
        if stable_count >= 6 and set().union(*hosts.values()) == set(NODES):
            return hosts
    raise AssertionError(f"the placements are not stable: {hosts}")


def scenario():
    servers = Servers()
    servers.java_options = "-XX:MaxRAM=500m -XX:TieredStopAtLevel=1"
    servers.form_cluster(range(3), "--partitions", "1")
    pairs = [(sender, receiver) for sender in NAMES for receiver in NAMES if sender != receiver]

    def commit_exchanges():
        results = servers.commit_transactions(1, [create_exchange(*pair) for pair in pairs], 60)
        assert all(result["status"] == "committed" for result in results), results[:3]

    servers.stop_nodes([SURVIVOR])
    servers.copy_data(SURVIVOR, COPY)
    servers.start_nodes([SURVIVOR])
    assert servers.wait_healthy(1)
    if not IS_CONTROL:
        commit_exchanges()
    servers.start_nodes(NODES[3:])
    hosts = wait_for_stable_hosts(servers)
    log_step("replicas:", hosts)
    if IS_CONTROL:
        commit_exchanges()
    partitions = {
        name: servers.call_http(1, "GET", f"/v1/explain?stream={name}")[1][0]["partition"]
        for name in NAMES
    }
    # Every partition must keep a replica: on another node, or in the survivor's old parent.
    candidates = [
        (sender, receiver)
        for sender, receiver in pairs
        if SURVIVOR in hosts[partitions[receiver]]
        and len(hosts[partitions[sender]] & hosts[partitions[receiver]]) <= 1
    ]
    assert candidates, "no two partitions share at most one node"
    recovered_id = partitions[candidates[0][1]]
    repeats = [pair for pair in candidates if partitions[pair[1]] == recovered_id]
    lost_nodes = sorted(hosts[recovered_id] - {SURVIVOR})
    gateway = min(set(NODES) - hosts[recovered_id])
    servers.kill_nodes(sorted(hosts[recovered_id]))
    servers.copy_data(COPY, SURVIVOR)
    servers.clear_continuity([SURVIVOR])
    servers.start_nodes([SURVIVOR])
    time.sleep(8)
    command = [
        "partition",
        "recover",
        "--lost",
        servers.get_addresses(lost_nodes),
        "--accept-data-loss",
    ]
    assert wait_until(lambda: servers.show_command([gateway], *command).returncode == 0, 60), (
        "recover failed"
    )
    assert servers.wait_healthy(gateway), "the cluster is not healthy"
    time.sleep(2)
    results = servers.commit_transactions(gateway, [create_exchange(*pair) for pair in repeats])
    records = servers.read_records(gateway, NAMES)
    wrong_results = [
        (receiver, result)
        for (sender, receiver), result in zip(repeats, results, strict=False)
        if result["status"] == "committed"
        and records.get((receiver, result["offsets"][1])) != f"{sender} to {receiver}"
    ]
    refused_count = sum("HISTORY_CHANGED" in str(result) for result in results)
    log_step(
        collections.Counter(
            (each["status"], each.get("duplicate"), each.get("error")) for each in results
        )
    )
    assert wrong_results or refused_count, "no repeated exchange has lost its record"
    return bool(wrong_results), (
        f"of {len(repeats)} repeats, {len(wrong_results)} succeeded with the offset of a"
        f" record that"
        f" is lost, and {refused_count} got HISTORY_CHANGED"
    )


run_scenario(scenario)
