"""A snapshot reports a stream as deleted, but lacks the commit that was acknowledged before that
delete began.

A Java client trims an inbox to its end, appends to an audit stream, waits for the result, and
deletes the inbox. Another reads both streams in one snapshot with unused names (--padding). There
is no fault. --control omits the trim.
"""

import os
import subprocess
from pathlib import Path

from rig import IS_CONTROL, Cluster, get_option, run_scenario


async def run_test():
    cluster = Cluster().form_cluster(12)
    library_directory = max(Path(".build").glob("*/lib"), key=os.path.getmtime)
    java = f"{os.environ['JAVA_HOME']}/bin/java" if "JAVA_HOME" in os.environ else "java"
    output = subprocess.run(
        [
            java,
            "-Xmx512m",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            f"{library_directory}/*",
            str(Path(__file__).with_name("SnapshotDeletedFlag.java")),
            cluster.get_addresses(),
            get_option("--padding", "10000"),
            get_option("--seconds", "20"),
            str(not IS_CONTROL),
        ],
        stdout=subprocess.PIPE,
        text=True,
        check=True,
        timeout=120,
    ).stdout
    read_count, early_count, wrong_count = map(int, output.splitlines()[-1].split())
    assert early_count, "no snapshot preceded the commit"
    return (
        wrong_count,
        f"{wrong_count} of {early_count} snapshots without the commit showed the later "
        f"delete ({read_count} reads)",
    )


run_scenario(run_test)
