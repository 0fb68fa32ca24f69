"""Checks that a removed node that still runs refuses a token that was revoked after the removal.

With --control, the revocation precedes the removal.
"""

import asyncio
import sys
import time

from rig import IS_CONTROL, Cluster, run_scenario

sys.path.insert(0, "clients/python/src")
import tandemlog

REMOVED_NODE = 3


async def can_list_tokens(address, token):
    try:
        async with tandemlog.connect(
            address, credential=token, pin_gateway=True, connect_timeout=3, request_timeout=3
        ) as client:
            print(await client.run_admin_command("token.list"))
            return True
    except tandemlog.TandemError:
        return False


def check_revoked_token():
    cluster = Cluster(4)
    cluster.enable_secret()
    cluster.form_cluster()
    token = cluster.create_token("operator", "--allow", "admin")
    address = cluster.get_addresses([REMOVED_NODE])
    commands = [("node", "remove", address), ("token", "revoke", "operator")]
    for command in reversed(commands) if IS_CONTROL else commands:
        result = cluster.run_cli(*command, nodes=[0])
        assert result.returncode == 0, result.stderr
        assert "not confirmed" not in result.stderr, result.stderr
    time.sleep(10)
    accepted_requests = [
        path
        for path in ("/v1/status", "/v1/node", "/metrics")
        if cluster.send_request(REMOVED_NODE, "GET", path, token=token)[0] == 200
    ]
    if asyncio.run(can_list_tokens(address, token)):
        accepted_requests.append("token.list")
    return accepted_requests, f"the removed node served the revoked token: {accepted_requests}"


run_scenario(check_revoked_token)
