"""A node that missed a revocation must not show its status, metrics or records to the token.

One node is cut off from its peers, and the token is revoked at another node. The token opens new
connections to the cut-off node 10 s later. --control cuts no node off.
"""

import asyncio
import time

import rig

import tandemlog

NODE = 2
STREAM = "team/ledger"


async def can_follow_stream(address, token):
    try:
        async with asyncio.timeout(15):
            async with tandemlog.connect(address, credential=token, pin_gateway=True) as client:
                return (await anext(client.follow(STREAM))).text == "before the revocation"
    except (tandemlog.TandemError, TimeoutError) as error:
        print(f"the follow failed: {error!r}")
        return False


def check_revoked_token():
    cluster = rig.Cluster(3, has_proxies=True).enable_secret()
    cluster.initialize("--partitions", "6")
    grants = {"monitor": "monitor", "reader": "read:team/"}
    tokens = {name: cluster.create_token(name, grant) for name, grant in grants.items()}
    body = {"appends": [{"stream": STREAM, "data": "before the revocation"}]}
    assert cluster.call_http(NODE, "/v1/commit", body)[0] == 200
    time.sleep(1)
    if not rig.IS_CONTROL:
        cluster.proxies.isolated_nodes.add(NODE)
    time.sleep(3)
    for name in tokens:
        result = cluster.run_command("token", "revoke", name, nodes=[0])
        assert result.returncode == 0, result.stderr
        print(result.stderr.strip())
    time.sleep(10)
    served_requests = [
        path
        for path in ("/v1/status", "/metrics")
        if cluster.call_http(NODE, path, token=tokens["monitor"])[0] == 200
    ]
    if asyncio.run(can_follow_stream(cluster.get_address(NODE), tokens["reader"])):
        served_requests.append("follow")
    return served_requests, f"the node served the revoked tokens: {served_requests}"


rig.run_scenario(check_revoked_token)
