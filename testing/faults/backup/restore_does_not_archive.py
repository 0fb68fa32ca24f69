"""A restore must move old records to the new cluster's archive, so that it fits the same disks.

The old cluster's clock is set back by 3 days, and it gets 400 MB of records and the rule
--archive-after 1d. The new cluster has an archive, and a log of at most 512 MiB, of which about
half is its reserve. Every record of the backup is older than the rule's age. The restore must
complete. --control uses --archive-after 10s. It needs libfaketime.
"""

import asyncio
import glob
import os

from backup_rig import IS_CONTROL, ROOT, Cluster, list_objects, log_step, run_scenario

import tandemlog

RECORD_BYTES = 100_000
RECORD_COUNT = 4000
STREAMS = [f"agent-{index}" for index in range(40)]
ARCHIVE_AFTER = "10s" if IS_CONTROL else "1d"


async def write_records(cluster):
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for _ in range(RECORD_COUNT // len(STREAMS)):
            transactions = [
                tandemlog.Transaction().append(name, os.urandom(RECORD_BYTES)) for name in STREAMS
            ]
            await asyncio.gather(*map(client.commit, transactions), asyncio.sleep(0.1))


async def check_restore():
    old = Cluster("old", 12000, size=1, options=["--archive-url", ROOT / "old-archive"])
    old.environment = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME": "-3d",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    old.form_cluster()
    await write_records(old)
    old.check_command("retention", "set", "--prefix", "agent-", "--archive-after", ARCHIVE_AFTER)
    log_step(old.check_command("backup", "create", ROOT / "target"))
    old.close()

    options = ["--archive-url", ROOT / "archive", "--max-log-size", "512MiB"]
    new = Cluster("new", 12010, size=1, options=options).form_cluster()
    result = new.run_command("backup", "restore", ROOT / "target", timeout=200)
    archived_bytes = sum(path.stat().st_size for path in list_objects(ROOT / "archive"))
    log_step(result.stdout, result.stderr.splitlines()[-2:])
    return (
        result.returncode != 0,
        f"the restore has exited with {result.returncode}, and {archived_bytes} bytes are archived",
    )


run_scenario(check_restore)
