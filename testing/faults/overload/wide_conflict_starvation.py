"""A steady flow of checks on 300 cursors must not starve a transaction that sets them all.

With --control there are 2 cursors.
"""

import subprocess

from rig import IS_CONTROL, Cluster, run_scenario


def check_starvation() -> tuple[bool, str]:
    cluster = Cluster(java_options="-XX:MaxRAM=1g -XX:ActiveProcessorCount=1").form_cluster()
    load = cluster.start_java_client(
        "WideConflict.java", 2 if IS_CONTROL else 300, stdout=subprocess.PIPE
    )
    results = load.communicate(timeout=120)[0].split()
    assert len(results) == 4, f"the client printed {results}"
    return not all(map(str.isdigit, results)), f"milliseconds or error of each set: {results}"


run_scenario(check_starvation)
