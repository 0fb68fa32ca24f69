"""A pod with an empty volume must join its cluster, also if `javaOptions` opens a JMX port.

The case runs the chart's start-node.sh with the variables of the StatefulSet, and restarts it when
it exits, as the kubelet does. `--control` leaves out the JMX options.
"""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, "testing/faults/rigs")
import contextlib

from loopback import FIRST_PORT, HTTP_PORT_OFFSET, IS_CONTROL, Cluster, run_scenario

JOIN_TIMEOUT_SECONDS = 90
JMX_OPTIONS = (
    f"-Dcom.sun.management.jmxremote.port={FIRST_PORT + 30}"
    " -Dcom.sun.management.jmxremote.host=127.0.0.1"
    " -Djava.rmi.server.hostname=127.0.0.1"
    " -Dcom.sun.management.jmxremote.authenticate=false"
    " -Dcom.sun.management.jmxremote.ssl=false"
)


async def run_case():
    cluster = Cluster(3).form_cluster(3)
    cluster.kill_nodes(2, signal_number=signal.SIGTERM)
    shutil.rmtree(cluster.root / "data-2")
    environment = os.environ | {
        "PATH": f"{Path('bin').resolve()}:{os.environ['PATH']}",
        "TANDEM_SERVERS": cluster.get_addresses(),
        "TANDEM_DATA_DIR": str(cluster.root / "data-2"),
        "TANDEM_CONTINUITY_DIR": cluster.continuity_directory,
        "TANDEM_LISTEN": cluster.get_addresses([2]),
        "TANDEM_ADVERTISE": cluster.get_addresses([2]),
        "TANDEM_HTTP_LISTEN": f"127.0.0.1:{FIRST_PORT + HTTP_PORT_OFFSET + 2}",
        "TANDEM_JOIN": cluster.get_addresses(),
        "TANDEM_JAVA_OPTS": "-XX:MaxRAM=1g " + ("" if IS_CONTROL else JMX_OPTIONS),
    }
    command = ["bash", "packaging/helm/tandem/files/start-node.sh", cluster.root / "cluster-id"]
    containers, has_joined = [], False
    start_time = time.monotonic()
    try:
        with (cluster.root / "pod-log").open("a") as log:
            while not has_joined and time.monotonic() - start_time < JOIN_TIMEOUT_SECONDS:
                if not containers or containers[-1].poll() is not None:
                    assert len(containers) < 5, (cluster.root / "pod-log").read_text()[-500:]
                    containers.append(
                        subprocess.Popen(
                            command, env=environment, stdout=log, stderr=log, start_new_session=True
                        )
                    )
                time.sleep(1)
                has_joined = cluster.send_http(2, "GET", "/rejoined") is not None
        assert cluster.send_http(2, "GET", "/live") is not None, "the pod's node does not run"
        elapsed_seconds = time.monotonic() - start_time
        status = subprocess.run(
            ["bin/tandem", "status"], env=environment, capture_output=True, text=True, timeout=60
        )
        print("tandem status in the pod:", status.returncode, status.stderr[:300])
        print("the pod's log ends with:", (cluster.root / "pod-log").read_text()[-400:])
    finally:
        for container in containers:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(container.pid, signal.SIGKILL)
            container.wait()
    return not has_joined, (
        f"the pod has {'joined' if has_joined else 'not joined'} after {elapsed_seconds:.0f} s; "
        f"tandem status in the pod exits with {status.returncode}"
    )


run_scenario(run_case)
