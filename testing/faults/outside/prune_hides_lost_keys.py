"""A backup that `verify` has found wrong must not pass after a `prune`.

Release 0.3.0 writes a backup without the restored idempotency keys (BK4). This build's `verify`
notices that by the empty backup before it, which `prune --keep 1` deletes. --control leaves out the
prune.
"""

from outside_rig import IS_CONTROL, ROOT, Cluster, backup_rig, run_scenario, run_tandem

from previous_release import find_previous_release  # isort: skip

NEW_LAUNCHER = backup_rig.TANDEM
TRANSACTIONS = [
    {"idempotency_key": f"key-{index}", "appends": [{"stream": "inbox", "data": "receipt"}]}
    for index in range(60)
]


def check_verdict_stays():
    run_tandem("--help", timeout=280)
    backup_rig.TANDEM = str(find_previous_release() / "bin/tandem")
    first = Cluster("first", 12000, size=1).form_cluster()
    first.commit_transactions(TRANSACTIONS)
    first.check_command("backup", "create", ROOT / "first-target")
    first.close()
    second = Cluster("second", 12010, size=1).form_cluster()
    target = ROOT / "target"
    second.check_command("backup", "create", target)
    second.check_command("backup", "restore", ROOT / "first-target")
    second.check_command("backup", "create", target)
    second.close()

    backup_rig.TANDEM = NEW_LAUNCHER
    assert "lacks any idempotency keys" in run_tandem("backup", "verify", target).stderr
    if not IS_CONTROL:
        assert run_tandem("backup", "prune", target, "--keep", "1").returncode == 0
    exit_code = run_tandem("backup", "verify", target).returncode
    third = Cluster("third", 12020, size=1).form_cluster()
    is_restored = third.run_command("backup", "restore", target).returncode == 0
    results = third.commit_transactions(TRANSACTIONS) if is_restored else []
    repeated_count = sum(not result["duplicate"] for result in results)
    return (
        exit_code == 0 and repeated_count > 0,
        f"the second verify exits with {exit_code}; after a restore, {repeated_count} of"
        f" {len(TRANSACTIONS)} keyed repeats are stored again",
    )


run_scenario(check_verdict_stays)
