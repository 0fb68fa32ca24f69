"""A Java client's read must finish while its commits fill its uplink.

A proxy forwards at most 3 MB/s to the node, and the client keeps 12 MB of commits pending.
--control keeps 200 KB pending.
"""

import subprocess

import rig


def run_read():
    cluster = rig.Cluster(1)
    cluster.proxies = rig.SlowUplinks(rig.FIRST_PORT, 1)
    servers = cluster.initialize().get_addresses()
    source = rig.SCRIPT_DIRECTORY / "ReadBesideCommits.java"
    command = rig.get_java_command(source, servers, 10 if rig.IS_CONTROL else 600)
    output = rig.start_process(command, stdout=subprocess.PIPE).communicate(timeout=120)[0].strip()
    assert output, "the Java program printed nothing"
    return not output.startswith("finished"), f"the read of one record: {output}"


rig.run_scenario(run_read)
