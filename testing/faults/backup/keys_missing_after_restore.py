"""A backup of a restored cluster must have the restored idempotency keys.

Cluster A has keyed transactions, and is restored into cluster B. The trigger is one backup of B
while it is still empty, as a scheduled job takes it. B's next backup is restored into cluster C,
where a repeat of each transaction must be a duplicate. --control leaves out the backup of empty B.
"""

from backup_rig import IS_CONTROL, ROOT, Cluster, log_step, run_scenario

TRANSACTIONS = [
    {
        "appends": [
            {"stream": f"agent-{index}", "data": "receipt"},
            {"stream": "inbox", "data": "result"},
        ],
        "idempotency_key": f"call-{index}",
    }
    for index in range(50)
]


def count_duplicates(cluster):
    return sum(result["duplicate"] for result in cluster.commit_transactions(TRANSACTIONS))


def check_keys():
    first = Cluster("a", 12000, size=1).form_cluster()
    assert count_duplicates(first) == 0
    log_step(first.check_command("backup", "create", ROOT / "target-a"))
    first.close()

    second = Cluster("b", 12010, size=1).form_cluster()
    if not IS_CONTROL:
        log_step(second.check_command("backup", "create", ROOT / "target-b"))
    log_step(second.check_command("backup", "restore", ROOT / "target-a"))
    assert count_duplicates(second) == len(TRANSACTIONS), "the first restore has lost keys"
    for _ in range(2):
        log_step(second.check_command("backup", "create", ROOT / "target-b"))
    log_step(second.check_command("backup", "verify", ROOT / "target-b"))
    second.close()

    third = Cluster("c", 12020, size=1).form_cluster()
    log_step(third.check_command("backup", "restore", ROOT / "target-b"))
    repeated_count = len(TRANSACTIONS) - count_duplicates(third)
    record_count = len(third.check_command("read", "inbox", "--json").splitlines())
    return (
        repeated_count > 0 or record_count != len(TRANSACTIONS),
        f"{repeated_count} of {len(TRANSACTIONS)} keyed repeats were stored again; "
        f"inbox has {record_count} records, expected {len(TRANSACTIONS)}",
    )


run_scenario(check_keys)
