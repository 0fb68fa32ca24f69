"""A critical alert rule must match while a full disk refuses every write.

A node with default settings writes to a file system of 1 GiB until it answers DISK_FULL. The script
then evaluates the rules of packaging/monitoring/alerts.yaml that use disk metrics, against a
scrape. `--control` lowers `disk-reserve` below 5% of the file system. Needs the right to mount a
tmpfs.
"""

import os
import re
import sys
from pathlib import Path

sys.path.insert(0, "testing/faults/recovery")
from rig import IS_CONTROL, Cluster, log_step, run_scenario, tandemlog, try_commit

DISK_MIB = 1024
RECORD_BYTES = 1 << 20
RULE_PATTERN = r"- alert: (\w+)\n\s+expr: (.*disk.*)\n(?:.*\n)*?\s+labels: \{ severity: (\w+)"


def list_matching_rules(metrics):
    """Returns {name: severity}. It supports arithmetic and comparisons of gauges without labels."""
    rules = re.findall(RULE_PATTERN, Path("packaging/monitoring/alerts.yaml").read_text())
    assert rules, "alerts.yaml has no rule with a disk metric"
    return {
        name: severity
        for name, expression, severity in rules
        if eval(expression, {"__builtins__": {}}, metrics)
    }


async def check_alerts():
    cluster = Cluster(1, ["--disk-reserve", "32MiB"] if IS_CONTROL else [])
    cluster.mount_tmpfs(0, DISK_MIB)
    cluster.form_cluster("--partitions", "2")
    async with tandemlog.connect(cluster.get_addresses(), compression="none") as client:
        for _ in range(DISK_MIB):
            transaction = tandemlog.Transaction().append("agent-1", os.urandom(RECORD_BYTES))
            if (outcome := await try_commit(client, transaction, 10)) != "committed":
                break
    status = cluster.get_status()
    log_step(outcome, status["summary"])
    assert status["state"] == "unavailable", "no full disk"
    assert "full disk" in status["summary"], "no full disk"
    metrics = cluster.get_metrics(0)
    used_bytes, free_bytes = metrics["tandem_disk_used_bytes"], metrics["tandem_disk_free_bytes"]
    matching_rules = list_matching_rules(metrics)
    return "critical" not in matching_rules.values(), (
        f"the node refuses writes at {used_bytes / (used_bytes + free_bytes):.0%} by its metrics, "
        f"and the matching rules are {matching_rules}"
    )


run_scenario(check_alerts)
