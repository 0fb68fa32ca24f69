"""One damaged archived record must not stop all backups while `status` says that all is well.

One bit of one archived record is flipped. `backup create` into a new target must then succeed, or
fail with a final error that names the damage while `status` warns. --control flips no bit.
"""

from outside_rig import (
    IS_CONTROL,
    ROOT,
    Cluster,
    create_appends,
    list_objects,
    log_step,
    read_stream,
    run_scenario,
    wait_until_indexed,
)


def check_backup():
    archive = ROOT / "archive"
    cluster = Cluster("cluster", 12000, options=["--archive-url", archive]).form_cluster(3)
    cluster.commit_transactions(
        create_appends(["old-1"], "the-archived-record")
        + create_appends(f"agent-{index}" for index in range(100))
    )
    cluster.check_command("retention", "set", "--prefix", "old-", "--archive-after", "1s")
    wait_until_indexed(cluster, 1)
    (path,) = list_objects(archive)
    content = bytearray(path.read_bytes())
    content[content.index(b"the-archived-record")] ^= 0 if IS_CONTROL else 1
    path.write_bytes(content)
    log_step("read:", read_stream(cluster, "old-1"))
    result = cluster.run_command("backup", "create", ROOT / "target", timeout=200)
    log_step(f"backup create exited with {result.returncode}:", result.stderr.strip()[-400:])
    status = cluster.get_status()
    metrics = "".join(cluster.send_http(node, "/metrics") for node in range(3)).splitlines()
    log_step([line for line in metrics if "damaged" in line and not line.startswith("#")])
    has_warning = any(word in str(status.get("warnings")).lower() for word in ("damage", "archive"))
    return (
        result.returncode != 0 and not has_warning,
        f"backup create exited with {result.returncode}; status: {status['summary'][:120]}",
    )


run_scenario(check_backup)
