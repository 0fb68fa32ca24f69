"""A cluster that archives must keep accepting writes while a minority runs this build.

Three nodes of release 0.3.0 have logs of 200 MiB and a correct, shared `archive-url`. One of them
is upgraded, as in the first step of a rolling upgrade. A client then writes 400 MiB at about
4 MiB/s, which the archive takes. --control restarts that node with release 0.3.0.
"""

import asyncio
import os
import time

from outside_rig import IS_CONTROL, ROOT, Cluster, backup_rig, log_step, run_scenario

from previous_release import find_previous_release  # isort: skip

import tandemlog

NEW_LAUNCHER = backup_rig.TANDEM
ROUND_COUNT = 400
OPTIONS = [
    *("--archive-url", ROOT / "archive", "--max-log-size", "200MiB", "--disk-reserve", "32MiB"),
    *("--log-buffer", "32MiB", "--segment-size", "4MiB", "--checkpoint-interval", "3s"),
]


async def check_writes_continue():
    backup_rig.run_tandem("--help", timeout=280)
    backup_rig.TANDEM = str(find_previous_release() / "bin/tandem")
    cluster = Cluster("cluster", 12000, options=OPTIONS).form_cluster(6)
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    cluster.stop_nodes(0)
    if not IS_CONTROL:
        backup_rig.TANDEM = NEW_LAUNCHER
    cluster.start_nodes(0)
    assert cluster.wait_healthy(0), "the cluster is not healthy after the restart"
    start_time = time.monotonic()
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for index in range(ROUND_COUNT):
            transaction = tandemlog.Transaction()
            for stream in range(16):
                transaction.append(f"agent-{stream}", os.urandom(64 << 10))
            try:
                await client.commit(transaction, timeout=45)
            except tandemlog.TandemError as error:
                log_step("status:", cluster.get_status(1)["summary"])
                return True, f"no commit succeeds for 45 s after {index} MiB: {error}"
            await asyncio.sleep(start_time + index / 4 - time.monotonic())
    log_step("status:", cluster.get_status(1)["summary"])
    return False, f"all {ROUND_COUNT} MiB were committed"


run_scenario(check_writes_continue)
