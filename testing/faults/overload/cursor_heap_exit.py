"""1,024 streams have 1,024 cursors each, and one transaction sets one cursor in each
stream. No node may exit.

With --control the cursors are set by separate transactions, 8 at a time.
"""

import subprocess

from rig import IS_CONTROL, Cluster, run_scenario, wait_until


def check_cursor_heap():
    cluster = Cluster(java_options="-XX:MaxRAM=768m -XX:ActiveProcessorCount=2").form_cluster()
    load = cluster.start_java_client(
        "Cursors.java",
        "set-slowly" if IS_CONTROL else "wide",
        1024,
        1024,
        255,
        stdout=subprocess.PIPE,
    )
    assert load.stdout.readline() == "started\n" and not cluster.get_exited_nodes(), (  # noqa: PT018
        "the streams were not created"
    )
    wait_until(lambda: load.poll() is not None or len(cluster.get_exited_nodes()) > 1, 60)
    load.kill()
    output = load.stdout.read().strip()
    exited_nodes = cluster.get_exited_nodes()
    if not exited_nodes:
        return output == "finished succeeded=0", f"no node exited; the client printed {output!r}"
    print({node: cluster.get_error_lines(node)[:1] for node in exited_nodes})
    cluster.kill_nodes(0, 1, 2)
    cluster.start_nodes(0, 1, 2)
    wait_until(
        lambda: len(cluster.get_exited_nodes()) > 1 or cluster.get_status().get("healthy"), 50
    )
    return True, (
        f"exit codes by node: {exited_nodes}; after a restart without load "
        f"{cluster.count_probe_commits(5)} of 100 commits "
        f"succeed, and the exit codes are {cluster.get_exited_nodes()}"
    )


run_scenario(check_cursor_heap)
