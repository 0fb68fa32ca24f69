"""A node that missed a revocation must refuse the token's writes (docs/operations/security.md,
Threat model).

A Python client is connected to a node that is then paused. `token revoke` succeeds, and only then
the client deletes a stream. The node resumes. --control revokes the token while all nodes run.
"""

import asyncio
import signal
import sys

from rig import IS_CONTROL, Cluster, run_scenario

sys.path.insert(0, "clients/python/src")
import tandemlog


async def run_round(cluster, index):
    node, other_node, stream = (
        index % cluster.size,
        (index + 1) % cluster.size,
        f"team-{index}/ledger",
    )
    token = cluster.create_token(f"team-{index}", "--allow", f"append,sender,manage:team-{index}/")
    async with tandemlog.connect(
        cluster.get_addresses([node]),
        tls=cluster.tls_context,
        credential=token,
        pin_gateway=True,
        silence_timeout=30,
    ) as client:
        await client.commit(tandemlog.Transaction().append(stream, "acknowledged"))
        if not IS_CONTROL:
            cluster.send_signal(node, signal.SIGSTOP)
            await asyncio.sleep(2)
        result = cluster.run_cli("token", "revoke", f"team-{index}", nodes=[other_node])
        assert result.returncode == 0, result.stderr
        deletion = asyncio.ensure_future(client.delete(stream))
        await asyncio.sleep(1)
        cluster.send_signal(node, signal.SIGCONT)
        outcome = (await asyncio.gather(deletion, return_exceptions=True))[0]
    assert cluster.wait_until_healthy()
    state = cluster.request_json(other_node, "GET", f"/v1/stat?stream={stream}")[1][0]["state"]
    print(
        f"round {index}: the stream is {state}; the client got {outcome!r}, outcome known: "
        f"{getattr(outcome, 'is_outcome_known', True)}"
    )
    return state == "deleted"


def run():
    cluster = Cluster(is_secure=True).form_cluster()
    results = [asyncio.run(run_round(cluster, index)) for index in range(10)]
    return any(
        results
    ), f"a revoked token deleted its stream in {sum(results)} of {len(results)} rounds"


run_scenario(run)
