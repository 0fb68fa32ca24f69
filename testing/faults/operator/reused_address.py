"""A command that names a running node by its address must act on that node.

Node 2 of 5 replicas is killed. Node 3 restarts at the address that node 2 had, as after the reuse
of an IP address, and regains its proof. Node 5 is killed, and the script asks whether the node at
that address is safe to stop. --control moves node 3 to an unused address.
"""

from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario, wait_until

STREAMS = [f"agent-{index}" for index in range(100)]


def check_safe_to_stop():
    servers = Servers()
    servers.form_cluster(range(5), "--replicas", "5")
    servers.kill_nodes([1])
    servers.stop_nodes([2])
    servers.ports[2] = BASE_PORT + (5 if IS_CONTROL else 1)
    servers.start_nodes([2], join=[0])
    assert wait_until(
        lambda: servers.run_command([0], "node", "safe-to-stop", "5").returncode == 0, 40
    )
    servers.kill_nodes([4])
    assert wait_until(lambda: len(servers.commit_exchanges(0, "before", 100, STREAMS)) == 200, 40)
    assert wait_until(lambda: servers.get_status(0)["nodes"][2]["scrub"]["state"] == "verified", 20)
    log_step(
        [(node["id"], node["address"], node["state"]) for node in servers.get_status(0)["nodes"]]
    )
    servers.show_command([0], "node", "safe-to-stop", "3", "--json")
    if servers.show_command([0], "node", "safe-to-stop", servers.get_address(2)).returncode != 0:
        return False, "safe-to-stop refused"
    servers.stop_nodes([2])
    committed_count = len(servers.commit_exchanges(0, "after", 100, STREAMS, seconds=8)) // 2
    return (
        committed_count < 100,
        f"safe-to-stop exited with 0; after the stop {committed_count} of 100 exchanges committed",
    )


run_scenario(check_safe_to_stop)
