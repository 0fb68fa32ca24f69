"""A handler's final error HISTORY_CHANGED or EXPIRED counts as an outage, and blocks its inbox.

An input names a position in another stream, from before a restore. The handler reads from there,
and gets HISTORY_CHANGED, which is not retryable. With max_attempts=2 the input must become a dead
letter, so that the next input is answered. --control names a deleted stream instead.
"""

import shutil
import signal
import subprocess

from group_rig import IS_CONTROL, Cluster, count_records, run_scenario, send_inputs, wait_for

import tandemlog

from cluster_identity import set_cluster  # isort: skip


def copy_directory(cluster, source, target):
    cluster.kill_nodes(0, signal_number=signal.SIGTERM)
    shutil.rmtree(cluster.root / target, ignore_errors=True)
    command = ["cp", "-a", "--sparse=always", cluster.root / source, cluster.root / target]
    subprocess.run(command, check=True)
    if target == "data-0":
        set_cluster([cluster.root / target], cluster.cluster_id)
    cluster.start_nodes(0)
    assert cluster.wait_healthy(), "the cluster is not healthy"


async def run_case():
    cluster = Cluster(1).form_cluster()
    copy_directory(cluster, "data-0", "copy")
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await send_inputs(client, [("context", "lost", "writer")])
        [position] = [record.next_position async for record in client.read("context")]
    copy_directory(cluster, "copy", "data-0")
    errors = []
    async with tandemlog.connect(cluster.get_addresses()) as client:

        async def answer_input(record, reply):
            if record.text == "stale":
                try:
                    async with client.follow("context", 0 if IS_CONTROL else position) as follow:
                        await anext(follow)
                except tandemlog.TandemError as error:
                    errors.append((error.code.name, error.is_retryable))
                    raise
            reply.append("out/replies", "x")

        await send_inputs(client, [("context", "new", "writer")])
        if IS_CONTROL:
            await client.delete("context")
        for text in "stale", "healthy":
            await send_inputs(client, [("inbox/a", text, "out/replies")])
        async with client.consume("inbox/", group="hosts", handler=answer_input, max_attempts=2):
            reply_count = await wait_for(lambda: count_records(client, "out/"), 30)
    assert errors, "the handler has not failed"
    return not reply_count, f"{reply_count} replies in 30 s; {len(errors)} times {set(errors)}"


run_scenario(run_case)
