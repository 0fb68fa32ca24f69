"""A node commits a timed-out HTTP request after the key window, although its caller's repeat had
committed at once.

The caller sends one keyed transaction to node 0, gets no result within 1 s, and repeats it at node
1 as documented. It sends nothing more. Node 0 returns after both windows, which are shortened to 5
s and 15 s.

--case cut    Node 0 is cut off from its peers, and answers with 504. Another caller goes on using
it.
  --case pause  Node 0 is paused. The caller closes its connection after 1 s.

--control ends the fault within the key window. --native makes the first attempt with a pinned
Python client instead.
"""

import asyncio
import signal
import sys
import time

import netrig

netrig.enter_namespace()
sys.path.insert(0, "clients/python/src")
import tandemlog  # noqa: E402

CASE = sys.argv[sys.argv.index("--case") + 1] if "--case" in sys.argv else "cut"
FAULT_SECONDS = 5 if "--control" in sys.argv else 25
EXCHANGE = {
    "idempotency_key": "call-81",
    "appends": [{"stream": "agent-1", "data": "receipt"}, {"stream": "agent-2", "data": "result"}],
}
OTHER_TRANSACTION = {"appends": [{"stream": "other", "data": "x"}]}


async def run_test(cluster):
    cluster.form("--partitions", "3")
    assert cluster.call(0, "/v1/commit", OTHER_TRANSACTION)[0] == 200
    client = tandemlog.Client(cluster.get_addresses([0]), pin_gateway=True)
    await client.wait_connected()
    if CASE == "cut":
        cluster.set_rules(0, [(1, "drop"), (2, "drop")])
        for peer in (1, 2):
            cluster.set_rules(peer, [(0, "drop")])
        await asyncio.sleep(3)
    else:
        cluster.processes[0].send_signal(signal.SIGSTOP)
    if "--native" in sys.argv:
        transaction = (
            tandemlog.Transaction(idempotency_key="call-81")
            .append("agent-1", "receipt")
            .append("agent-2", "result")
        )
        print(
            "first attempt:",
            *await asyncio.gather(client.commit(transaction, timeout=1), return_exceptions=True),
        )
    else:
        print(
            "first attempt:",
            cluster.call(
                0, "/v1/commit?timeout_ms=1000", EXCHANGE, timeout=5 if CASE == "cut" else 1
            ),
        )
    status, results = cluster.call(1, "/v1/commit", EXCHANGE, timeout=30)
    print("repeat:", status, results)
    assert status == 200
    assert not results[0]["duplicate"]
    deadline = time.monotonic() + FAULT_SECONDS
    while time.monotonic() < deadline:
        if CASE == "cut":
            await asyncio.to_thread(cluster.call, 0, "/v1/commit?timeout_ms=100", OTHER_TRANSACTION)
        await asyncio.sleep(2)
    cluster.processes[0].send_signal(signal.SIGCONT)
    for node in range(3):
        cluster.set_rules(node, [])
    await asyncio.sleep(8)
    status, records = cluster.call(1, "/v1/read?stream=agent-2", timeout=30)
    assert status == 200
    assert records
    return len(records)


def main():
    cluster = netrig.Cluster(3, ["--retry-window", "5s", "--key-window", "15s"], "-XX:MaxRAM=1g")
    try:
        copy_count = asyncio.run(run_test(cluster))
    except Exception as error:
        print(f"NOT STAGED: {error!r}")
        return 2
    finally:
        cluster.close()
    print(
        f"{'BUG' if copy_count > 1 else 'OK'}: copies of the result in the receiver's "
        f"stream: {copy_count}"
    )
    return int(copy_count > 1)


sys.exit(main())
