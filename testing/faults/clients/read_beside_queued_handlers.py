"""A Java read of one record times out while records wait for a handler thread.

Each of 40,000 followed streams has one record of 2 KB. The `handlerExecutor` has four threads, and
a handler takes 400 ms. With --semaphore the executor is the default, and the handlers share four
permits. --control follows 4,000 streams, whose records fit into the delivery budget.
"""

import subprocess
import sys

import rig


def run_read():
    servers = rig.Cluster(1).initialize().get_addresses()
    source = rig.SCRIPT_DIRECTORY / "ReadBesideQueuedHandlers.java"
    mode = "semaphore" if "--semaphore" in sys.argv else "pool"
    command = rig.get_java_command(source, servers, 4000 if rig.IS_CONTROL else 40_000, mode)
    output = rig.start_process(command, stdout=subprocess.PIPE).communicate(timeout=170)[0].strip()
    assert output, "the Java program printed nothing"
    return not output.startswith("finished"), f"the read of one record: {output}"


rig.run_scenario(run_read)
