"""After a recovery, KEY_MISMATCH must report the original's offsets if and only if they are intact.

Two keyed transactions commit: one includes a partition that is then recovered without its record,
and the other does not. Each key is then used for other content, whose partitions differ from its
original's. --control restarts the two nodes instead of recovering.
"""

import time

from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES = range(5)


def list_streams(servers, partition):
    return [
        name
        for name in (f"agent-{index}" for index in range(80))
        if servers.call_http(0, "GET", f"/v1/explain?stream={name}")[1][0]["partition"] == partition
    ]


def check_offsets():
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "5")
    status = servers.get_status(0)
    nodes = {each["id"]: int(each["address"].split(":")[1]) - BASE_PORT for each in status["nodes"]}
    hosts = [{nodes[replica] for replica in each["replicas"]} for each in status["partitions"]]
    intact_id = next(index for index in NODES if len(hosts[0] & hosts[index]) == 1)
    (survivor,) = hosts[0] & hosts[intact_id]
    lost_nodes = sorted(hosts[0] - {survivor})
    gateway = min(set(NODES) - hosts[0])
    recovered, intact = list_streams(servers, 0), list_streams(servers, intact_id)

    def commit_records(key, data, *streams):
        appends = [{"stream": stream, "data": data} for stream in streams]
        transaction = {"idempotency_key": key, "appends": appends}
        (result,) = servers.commit_transactions(gateway, [transaction])
        log_step(key, data, streams, result)
        return result

    servers.kill_nodes([survivor])
    time.sleep(3)
    assert commit_records("lost", "original", intact[0], recovered[0])["offsets"] == [0, 0]
    assert commit_records("intact", "original", intact[1], intact[2])["offsets"] == [0, 0]
    time.sleep(3)
    servers.kill_nodes(lost_nodes)
    servers.start_nodes([survivor, *(lost_nodes if IS_CONTROL else ())])
    command = ["partition", "recover", "--lost", servers.get_addresses(lost_nodes)]
    assert IS_CONTROL or wait_until(
        lambda: servers.run_command([gateway], *command, "--accept-data-loss").returncode == 0, 60
    ), "recover failed"
    assert servers.wait_healthy(gateway), "the cluster is not healthy"
    assert commit_records("later", "later", recovered[0])["status"] == "committed"

    lost_result = commit_records("lost", "other", intact[0])
    intact_result = commit_records("intact", "other", intact[1], recovered[1])
    lost_offsets = lost_result.get("original", {}).get("offsets")
    intact_offsets = intact_result["original"]["offsets"]
    data = servers.read_records(gateway, [recovered[0]])[recovered[0], 0]
    return (lost_offsets and data != "original") or intact_offsets != [0, 0], (
        f"the first original has the offsets {lost_offsets}, where the record is {data!r}, and the "
        f"intact one has {intact_offsets}"
    )


run_scenario(check_offsets)
