"""The example Agent must answer a backlog that is larger than its heap.

The inbox has 1,000 inputs of --input-bytes, and each answer has --answer-bytes. The heap is --heap.
The program is started twice. --control uses inputs and answers of 2,000 bytes.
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
    send_inputs,
    tandemlog,
    wait_for,
)

INPUT_COUNT = 1000
INPUT_BYTES = 2000 if IS_CONTROL else get_option("--input-bytes", 100)
ANSWER_BYTES = 2000 if IS_CONTROL else get_option("--answer-bytes", 500_000)


async def run_case():
    cluster = Cluster(3).form_cluster()
    jars = max(glob.glob(".build/*/lib"), key=os.path.getmtime) + "/*"
    source = Path(__file__).resolve().parent / "SizedAgent.java"
    command = [get_java_tool("java"), "-Xmx" + get_option("--heap", "256m"), "-cp", jars, source]
    command += [cluster.get_addresses(), "inbox/1", str(ANSWER_BYTES)]
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await send_inputs(client, [("inbox/1", "q" * INPUT_BYTES, "out/1")] * INPUT_COUNT)
        outcomes = []
        for start in range(2):
            log_path = cluster.root / f"agent-{start}.log"
            with log_path.open("w") as log:
                agent = subprocess.Popen(command, stdout=log, stderr=log)

            async def is_finished(agent=agent):
                return (
                    agent.poll() is not None or await count_records(client, "out/") == INPUT_COUNT
                )

            await wait_for(is_finished, 30)
            exit_code = agent.poll()
            agent.kill()
            agent.wait()
            reply_count = await count_records(client, "out/")
            print(log_path.read_text()[-1500:])
            outcomes.append(
                (reply_count, exit_code, log_path.read_text().count("OutOfMemoryError"))
            )
            if reply_count == INPUT_COUNT:
                break
    return outcomes[0][0] != INPUT_COUNT, (
        f"(replies of {INPUT_COUNT}, exit code, OutOfMemoryErrors) after each start: {outcomes}"
    )


run_scenario(run_case)
