"""A group must warn once of an expiry, also if a rule with --max-idle covers all streams.

Three hosts run in turn, 10 s apart. --control limits the rule to the inboxes.
"""

import asyncio
import signal

from group_rig import IS_CONTROL, Cluster, Host, run_scenario, send_inputs, tandemlog, wait_for


async def run_case():
    cluster = Cluster(1, ["--checkpoint-interval", "1s"]).form_cluster(4)
    rule = ["--prefix", "inbox/" if IS_CONTROL else "", "--max-idle", "4s"]
    assert cluster.run_command("retention", "set", *rule).returncode == 0
    counts = []
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await send_inputs(client, [("inbox/old", "ok", "out/replies")])
        for language in ("python", "java", "typescript"):
            await asyncio.sleep(10)
            host = await Host(cluster, language).wait_joined()
            await asyncio.sleep(3)
            host.process.send_signal(signal.SIGTERM)
            await wait_for(lambda host=host: not host.is_running(), 30)
            counts.append(host.read_log().count('"inbox/old" at offset 1'))
    return counts != [1, 0, 0], f"warnings of three consecutive hosts: {counts}"


run_scenario(run_case)
