"""300 streams of one partition have 1,024 cursors each, and a client keeps appending to them all.
No node of 200 MB may exit at a stat of those streams, whether that succeeds or not.

With --control nobody appends.
"""

import asyncio
import subprocess

from rig import IS_CONTROL, Cluster, run_scenario

from tandemlog import Client, TandemError, Transaction, connect

STREAMS = [f"topic-{index}" for index in range(300)]


async def append_repeatedly(client: Client, sender: str) -> None:
    while not IS_CONTROL:
        transaction = Transaction().append(sender, "x")
        for stream in STREAMS:
            transaction.append(stream, "x")
        await client.commit(transaction)


async def stat_streams(cluster: Cluster) -> str:
    async with connect(cluster.get_addresses()) as client:
        writers = [asyncio.create_task(append_repeatedly(client, sender)) for sender in "ab"]
        await asyncio.sleep(1)
        try:
            return f"{len(await client.stat_many(STREAMS))} states"
        except TandemError as error:
            return str(error)
        finally:
            for writer in writers:
                writer.cancel()


def check_exits() -> tuple[bool, str]:
    cluster = Cluster(java_options="-XX:MaxRAM=200m -XX:ActiveProcessorCount=1")
    cluster.form_cluster("--partitions", "1")
    load = cluster.start_java_client(
        "Cursors.java", "set-slowly", len(STREAMS), 1024, 255, stdout=subprocess.PIPE
    )
    output = load.communicate(timeout=200)[0]
    assert output.endswith(f"succeeded={len(STREAMS)}\n"), "the streams were not created"
    result = asyncio.run(stat_streams(cluster))
    commit_count = cluster.count_probe_commits(timeout_seconds=60)
    exited_nodes = cluster.get_exited_nodes()
    return bool(exited_nodes) or commit_count < 100, (
        f"exit codes by node: {exited_nodes}; {commit_count} of 100 commits succeed; "
        f"the result was {result[:200]!r}"
    )


run_scenario(check_exits)
