#!/usr/bin/env python3
"""A rule that expires streams must free a disk that their metadata has filled.

All settings are the defaults. Nothing is written after the expiry, so the store starts no
compaction by itself. Needs root for the mount.
"""

import base64
import time

from rig import Cluster, asyncio, log_step, os, run_scenario, tandemlog, try_commit

BATCH_COUNT = 200
RESUME_TIMEOUT_SECONDS = 100


async def create_streams(client: tandemlog.Client, batch: int) -> bool:
    """Returns whether any stream of the batch was created."""
    transactions = (
        tandemlog.Transaction().set_metadata(
            f"agent-{batch}-{index}", {"summary": base64.b64encode(os.urandom(3000)).decode()}
        )
        for index in range(500)
    )
    return "committed" in await asyncio.gather(*(try_commit(client, each) for each in transactions))


async def fill_disk(client: tandemlog.Client) -> None:
    """Writes until no commit has succeeded for 15 s."""
    last_commit_time = time.monotonic()
    for batch in range(BATCH_COUNT):
        if await create_streams(client, batch):
            last_commit_time = time.monotonic()
        elif time.monotonic() - last_commit_time > 15:
            return
    raise AssertionError("the disk did not fill")


async def run() -> tuple[bool, str]:
    cluster = Cluster(1, max_ram="720m")
    cluster.mount_tmpfs(0, 400)
    cluster.form_cluster("--replicas", "1")
    client = tandemlog.Client(cluster.get_addresses())
    await fill_disk(client)
    (full_mib,) = cluster.list_used_mib()
    log_step(f"the disk is nearly full, with {full_mib} MiB")

    result = cluster.run_command("retention", "set", "--prefix", "agent-", "--max-idle", "5s")
    assert result.returncode == 0, result.stderr
    start_time = time.monotonic()
    used_mib = full_mib
    while used_mib > full_mib // 2 and time.monotonic() - start_time < RESUME_TIMEOUT_SECONDS:
        await asyncio.sleep(1)
        (used_mib,) = cluster.list_used_mib()
    elapsed_seconds = time.monotonic() - start_time
    outcome = await try_commit(client, tandemlog.Transaction().append("probe", "probe"))
    return (
        outcome != "committed",
        f"{used_mib} of {full_mib} MiB are used after {elapsed_seconds:.0f} s; a commit: {outcome}",
    )


run_scenario(run)
