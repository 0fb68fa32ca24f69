"""The example Agent must answer the inputs of an inbox that was closed after them.

--mode exit: the program waits for whenFenced() and then closes its client. It is started 3 times.
--mode stay: the program keeps its client open, and the sender of input 10 has closed its stream.
--control does not close the inbox.
"""

import glob
import os
import subprocess
from pathlib import Path

from group_rig import (
    IS_CONTROL,
    Cluster,
    count_records,
    get_java_tool,
    get_option,
    run_scenario,
    tandemlog,
    wait_for,
)

MODE = get_option("--mode", "exit")
INPUT_COUNT = get_option("--inputs", 100)


async def run_case():
    cluster = Cluster(3).form_cluster()
    jars = max(glob.glob(".build/*/lib"), key=os.path.getmtime) + "/*"
    source = Path(__file__).resolve().parent / "SizedAgent.java"
    command = [get_java_tool("java"), "-cp", jars, source, cluster.get_addresses(), "inbox/1", "10"]
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for index in range(INPUT_COUNT):
            transaction = tandemlog.Transaction(sender=f"out/{index}").append("inbox/1", "question")
            if MODE == "stay" and index == 10:
                transaction.close("out/10")
            await client.commit(transaction)
        if not IS_CONTROL:
            await client.commit(tandemlog.Transaction().close("inbox/1"))
        expected_count = INPUT_COUNT - (MODE == "stay")
        reply_counts = []
        for _ in range(3 if MODE == "exit" else 1):
            agent = subprocess.Popen(command + ["stay"] * (MODE == "stay"))

            async def is_finished(agent=agent):
                has_exited = agent.poll() is not None
                return has_exited or await count_records(client, "out/") == expected_count

            await wait_for(is_finished, 40)
            agent.kill()
            agent.wait()
            reply_counts.append(await count_records(client, "out/"))
    return reply_counts[-1] != expected_count, (
        f"replies after each start: {reply_counts}; expected {expected_count}"
    )


run_scenario(run_case)
