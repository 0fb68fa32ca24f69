"""A copy must warn for as long as it needs objects of its original.

docs/operations/archive.md: "Keep the original's subdirectory until the copy is healthy, and its
`status` has no warning about the original cluster or the archive."

The original is stopped and copied while an outage of the store interrupts its first pass. It runs
again and deletes a stream, so a sweep deletes the first object. The copy then starts with an id of
its own, and each upload of 8 MiB takes 16 s. Once it is healthy without any warning, the original's
subdirectory is deleted. --control deletes no stream.
"""

import asyncio
import hashlib
import re
import subprocess
import threading
import time

from outside_rig import IS_CONTROL, Cluster, has_records, log_step, run_scenario, wait_until

# isort: split
import s3_server

import tandemlog

NODES = range(3)
KEPT_COUNT = 100
UPLOAD_SECONDS = 16


def create_data(tag, size):
    return f"{tag}|".encode() + hashlib.shake_128(tag.encode()).digest(size)


def check_copy():
    store = s3_server.S3Server(13900)
    original = Cluster("original", 12000, options=store.get_archive_options()).form_cluster(1)

    async def append_records():
        async with tandemlog.connect(original.get_addresses(), compression="none") as client:
            for stream, count in (("agent-0", 90), ("agent-1", KEPT_COUNT), ("agent-2", 100)):
                for index in range(count):
                    await client.commit(
                        tandemlog.Transaction().append(
                            stream, create_data(f"{stream}/{index}", 100_000)
                        )
                    )

    async def count_kept_records(cluster):
        count = 0
        async with tandemlog.connect(cluster.get_addresses(), request_timeout=30) as client:
            try:
                async with asyncio.timeout(60):
                    async for record in client.read(["agent-1"], tandemlog.Position.earliest()):
                        count += bytes(record.data) == create_data(
                            f"agent-1/{record.offset}", 100_000
                        )
            except (tandemlog.TandemError, TimeoutError) as error:
                log_step("read:", repr(error)[:200])
        return count

    asyncio.run(append_records())
    time.sleep(35)  # A pass selects only the records of a checkpoint.
    outage = threading.Event()

    def fail_requests(method, key):
        if method == "PUT" and sum(map(len, store.get_record_objects().values())) > 15e6:
            outage.set()
        return 503 if outage.is_set() else None

    store.before_request = fail_requests
    original.check_command("retention", "set", "--archive-after", "1s")
    assert outage.wait(90), "the pass has not started"
    log_step(
        "uploaded:",
        original.get_counter("archive.object_uploaded"),
        "indexed:",
        original.get_counter("archive.object_indexed"),
    )
    assert original.get_counter("archive.object_indexed") == 0, (
        "a checkpoint came before the outage"
    )
    original.stop_nodes(*NODES)
    first_name = next(iter(store.get_record_objects()))
    log_step("objects:", len(store.get_record_objects()))
    store.before_request = lambda *_: None
    copy = Cluster("copy", 12100, options=store.get_archive_options())
    for node in NODES:
        subprocess.run(
            ["cp", "-aT", original.get_data_directory(node), copy.get_data_directory(node)],
            check=True,
        )
    original.start_nodes(*NODES)
    for node in NODES:
        output = copy.check_command(
            "disk",
            "set-cluster",
            "--data-dir",
            copy.get_data_directory(node),
            "--cluster-id",
            copy.cluster_id or "new",
        )
        copy.cluster_id = copy.cluster_id or re.search(r"[0-9a-f]{16}-[0-9a-f]{16}", output)[0]
    assert original.wait_healthy()
    if not IS_CONTROL:
        original.check_command("delete", "agent-0")
        assert wait_until(lambda: first_name not in store.objects, 330), (
            "no sweep has deleted the first object"
        )
        log_step("the original has swept its first object")
    original.stop_nodes(*NODES)
    store.before_request = lambda method, key: time.sleep(
        UPLOAD_SECONDS * (method == "PUT" and has_records(key))
    )
    copy.start_nodes(*NODES)
    last_warnings, quiet_since = None, time.monotonic()
    deadline = time.monotonic() + 240
    while time.monotonic() - quiet_since < 5:
        assert time.monotonic() < deadline, "the copy's warnings have not ended"
        status = copy.get_status()
        warnings = [
            each for each in status.get("warnings", []) if "archive" in each or "original" in each
        ]
        if not status.get("healthy") or warnings:
            quiet_since = time.monotonic()
        if warnings != last_warnings:
            last_warnings = warnings
            log_step(
                "healthy:", status.get("healthy"), "warnings:", [each[:60] for each in warnings]
            )
        time.sleep(0.2)
    log_step("status:", copy.get_status()["summary"])
    for key in [
        key for key in list(store.objects) if key.startswith(f"archive/{original.cluster_id}/")
    ]:
        del store.objects[key]
    count = asyncio.run(count_kept_records(copy))
    log_step("status:", copy.get_status()["summary"])
    return count < KEPT_COUNT, f"the copy returned {count} of {KEPT_COUNT} records of agent-1"


run_scenario(check_copy)
