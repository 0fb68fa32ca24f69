"""A node that missed a revocation may serve only records that it already has, and must refuse
writes.

One node is cut off from its peers, and the token is revoked at another node. Then new records are
committed there. A client of the cut-off node follows their streams with the revoked token, deletes
other streams, and commits. The partition heals. --pause pauses the node instead, with the follows
already open. --control heals the partition before the client sends anything.
"""

import asyncio
import contextlib
import signal
import sys

import rig

import tandemlog

ROUND_COUNT = 6
STREAM_COUNT = 12
USES_PAUSE = "--pause" in sys.argv


async def collect_records(client, stream, records):
    async for record in client.follow(stream):
        records.append(record.text)


async def run_round(cluster, index):
    node, other_node, prefix = index % 3, (index + 1) % 3, f"team-{index}/"
    followed, deleted, appended = (
        [f"{prefix}{kind}-{number}" for number in range(STREAM_COUNT)]
        for kind in ("followed", "deleted", "appended")
    )

    def append_records(streams, text):
        body = {"appends": [{"stream": stream, "data": text} for stream in streams]}
        assert cluster.call_http(other_node, "/v1/commit", body)[0] == 200

    def set_fault(is_active):
        if USES_PAUSE:
            cluster.processes[node].send_signal(signal.SIGSTOP if is_active else signal.SIGCONT)
        else:
            cluster.proxies.isolated_nodes = {node} if is_active else set()

    def start_follows():
        return [asyncio.create_task(collect_records(client, name, records)) for name in followed]

    token = cluster.create_token(f"team-{index}", f"append,read,sender,manage:{prefix}")
    append_records(deleted, "before the revocation")
    records = []
    options = {"credential": token, "pin_gateway": True} | (
        {"silence_timeout": 30} if USES_PAUSE else {}
    )
    async with tandemlog.connect(cluster.get_address(node), **options) as client:
        tasks = start_follows() if USES_PAUSE else []
        await asyncio.sleep(0.5)
        set_fault(True)
        await asyncio.sleep(3)
        result = cluster.run_command("token", "revoke", f"team-{index}", nodes=[other_node])
        assert result.returncode == 0, result.stderr
        append_records(followed, "after the revocation")
        if rig.IS_CONTROL:
            set_fault(False)
            assert cluster.wait_until_healthy(node)
        with contextlib.suppress(tandemlog.TandemError):
            tasks += [] if USES_PAUSE else start_follows()
            tasks += [asyncio.ensure_future(client.delete(name)) for name in deleted]
            tasks += [client.commit(tandemlog.Transaction().append(name, "x")) for name in appended]
        await asyncio.sleep(2)
        set_fault(False)
        await asyncio.wait_for(asyncio.gather(*tasks, return_exceptions=True), 40)
    assert cluster.wait_until_healthy(node)
    states = [cluster.call_http(other_node, f"/v1/stat?stream={name}")[1][0] for name in deleted]
    counts = (
        len(records),
        sum(state["state"] == "deleted" for state in states),
        len(cluster.call_http(other_node, "/v1/read", {"streams": appended})[1]),
    )
    print("round %d: %d new records read, %d streams deleted, %d records stored" % (index, *counts))  # noqa: UP031
    return counts


def run_rounds():
    cluster = rig.Cluster(3, has_proxies=not USES_PAUSE).enable_secret()
    cluster.initialize("--partitions", "6")
    rounds = [asyncio.run(run_round(cluster, index)) for index in range(ROUND_COUNT)]
    totals = tuple(sum(map(bool, column)) for column in zip(*rounds, strict=False))
    return any(totals), (
        "a revoked token read new records in %d, deleted in %d and committed in %d" % totals  # noqa: UP031
        + f" of {ROUND_COUNT} rounds"
    )


rig.run_scenario(run_rounds)
