"""A node that has confirmed a revocation must refuse the token after a crash.

The syncs of one node hang while `token.revoke` runs. The command returns, and names no node. The
node is killed, and starts again while it is cut off from its peers. Needs a C compiler.
--connected starts it without the cut. --control lets the syncs finish before the kill.
"""

import asyncio
import subprocess
import sys
import time

import rig

import tandemlog

ROUND_COUNT = 3
NODE = 2


async def revoke_token(cluster, name):
    address = cluster.get_address(0)
    async with tandemlog.connect(address, credential=cluster.secret, pin_gateway=True) as client:
        return await client.run_admin_command("token.revoke", {"name": name})


def run_round(cluster, trigger_path, name):
    token = cluster.create_token(name, "admin")
    time.sleep(1)
    trigger_path.touch()
    unconfirmed_nodes = asyncio.run(revoke_token(cluster, name))["unconfirmed_nodes"]
    assert cluster.call_http(NODE, "/metrics", token=token)[0] == 401
    if rig.IS_CONTROL:
        trigger_path.unlink()
        time.sleep(2)
    cluster.stop_node(NODE)
    trigger_path.unlink(missing_ok=True)
    if "--connected" not in sys.argv:
        cluster.proxies.isolated_nodes.add(NODE)
    cluster.start_node(NODE)
    statuses, deadline = [], time.monotonic() + 40
    while len(statuses) < 20 and time.monotonic() < deadline:
        status = cluster.call_http(NODE, "/metrics", token=token)[0]
        # A node that is cut off refuses every token with 503, as a starting one does.
        is_refused = (
            status == 503 and cluster.call_http(NODE, "/metrics", token=cluster.secret)[0] == 200
        )
        statuses += [status] if status in (200, 401) or is_refused else []
        time.sleep(0.2 if statuses else 0.01)
    assert statuses, "the node did not start"
    print(f"unconfirmed_nodes is {unconfirmed_nodes}; after the restart: {statuses}")
    cluster.proxies.isolated_nodes.clear()
    assert cluster.wait_until_healthy()
    # Only 401 shows that the node still has the revocation.
    return (200 in statuses or statuses[-1] != 401) and not unconfirmed_nodes


def run_rounds():
    cluster = rig.Cluster(3, has_proxies=True).enable_secret()
    library_path, trigger_path = cluster.directory / "stall_sync.so", cluster.directory / "trigger"
    source_path = rig.SCRIPT_DIRECTORY / "stall_sync.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path, "-ldl"], check=True)
    cluster.node_environments[NODE] = {
        "LD_PRELOAD": str(library_path),
        "STALL_TRIGGER": str(trigger_path),
    }
    cluster.initialize("--partitions", "6")
    results = [run_round(cluster, trigger_path, f"token-{index}") for index in range(ROUND_COUNT)]
    return any(results), (
        f"the node lost a revocation that it had confirmed in {sum(results)} of"
        f" {len(results)} rounds"
    )


rig.run_scenario(run_rounds)
