"""A read that spans `partition recover` succeeds with records of both histories.

The read takes its snapshot and one record, and its consumer then pauses. Two of three nodes are
lost, the third is recovered without the last transaction, and a new exchange takes that
transaction's offsets. The read should fail, or return its own snapshot. --control restarts the two
nodes instead of recovering.
"""

import asyncio
import shutil

from rig import IS_CONTROL, Cluster, run_scenario, wait_until

import tandemlog
from tandemlog import Transaction

# More records than a read fetches ahead.
FILLER_STREAMS = [f"filler-{index}" for index in range(100)]
RECORDS_PER_FILLER = 50


async def run_test():
    cluster = Cluster().form_cluster(3)
    lost_ids = ",".join(
        str(node["id"])
        for node in cluster.get_status()["nodes"]
        if node["address"] != cluster.get_addresses([0])
    )
    client = tandemlog.Client(cluster.get_addresses())
    filler = Transaction()
    for stream in FILLER_STREAMS * RECORDS_PER_FILLER:
        filler.append(stream, "x")
    await client.commit(filler)
    await asyncio.sleep(3)
    cluster.kill_nodes(0)
    await client.commit(Transaction().append("sender", "old").append("receiver", "old"))
    records = client.read(["sender", *FILLER_STREAMS, "receiver"])
    first_record = await anext(records)
    await asyncio.sleep(0.5)
    cluster.kill_nodes(1, 2)
    # These calls block the event loop, as a consumer does that writes to a full pipe.
    if IS_CONTROL:
        cluster.start_nodes(0, 1, 2)
    else:
        cluster.start_nodes(0)
        arguments = ["partition", "recover", "--lost", lost_ids, "--accept-data-loss"]
        assert wait_until(lambda: cluster.run_command(*arguments, nodes=[0]).returncode == 0, 90), (
            "the recovery failed"
        )
        # The survivor accepts writes only with a second replica.
        shutil.rmtree(cluster.root / "data-1")
        cluster.start_nodes(1)
    assert wait_until(
        lambda: (
            cluster.run_command(
                "append", "sender", "new", "receiver", "new", "--idempotency-key", "new"
            ).returncode
            == 0
        ),
        60,
    )
    try:
        last_record = [record async for record in records][-1]
    except tandemlog.TandemError as error:
        return False, f"the read failed with {error.code.name}"
    return last_record.text != first_record.text, (
        f"the read succeeded with {first_record.text!r} in {first_record.stream} and "
        f"{last_record.text!r} in {last_record.stream}"
    )


run_scenario(run_test)
