"""A prefix follow delivers the records of a reused name without onOpened.

Trigger: its client reconnects once while the follow opens. --control omits the reconnect.
"""

import json
import os
import subprocess
from pathlib import Path

from rig import IS_CONTROL, Cluster, run_scenario


async def run_case():
    cluster = Cluster().form_cluster()
    command = [
        Path(os.environ["JAVA_HOME"], "bin/java"),
        "-cp",
        max(Path(".build").glob("*/lib"), key=os.path.getmtime) / "*",
        Path(__file__).with_name("PrefixOpenedLoad.java"),
        cluster.get_addresses(),
        str(not IS_CONTROL),
    ]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=200, check=True)
    counts = json.loads(output.stdout.splitlines()[-1])
    assert counts["second_records"] > 0, f"no name was reused: {counts}"
    return counts["unopened"] > 0, str(counts)


run_scenario(run_case)
