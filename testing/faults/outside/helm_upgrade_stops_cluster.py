"""`helm upgrade` must not replace a pod while another pod is down.

Kubernetes' own StatefulSet controller runs the chart. In place of a kubelet, this script runs a
server process for each pod, with an empty continuity directory for each new pod, and reports
/rejoined as its readiness. The machine of pod 0 fails, and the operator changes a setting. Commits
must go on. With --control, the machine of pod 2 fails instead, which the controller updates first.
"""

import signal
import threading
import time
from pathlib import Path

from kubernetes_rig import CHART, PODS, ControlPlane
from outside_rig import IS_CONTROL, Cluster, log_step, run_scenario, wait_until

FAILED_NODE = 2 if IS_CONTROL else 0
INSTALL_ARGUMENTS = ["tandem", CHART, "--set", "image.repository=tandem"]


def run_pods(kubernetes, cluster, failed_nodes, replaced_nodes, ready_nodes):
    pod_ids = {}
    while True:
        for pod in (kubernetes.send_request(PODS) or {}).get("items", []):
            name, pod_id = pod["metadata"]["name"], pod["metadata"]["uid"]
            node = int(name.rpartition("-")[2])
            if pod_ids.setdefault(node, pod_id) != pod_id and node not in failed_nodes:
                log_step(f"the controller has replaced pod {node}")
                pod_ids[node] = pod_id
                replaced_nodes.append(node)
                cluster.stop_nodes(node)
                for path in Path(cluster.node_options[node][1]).iterdir():
                    path.unlink()
                cluster.start_nodes(node)
            is_ready = cluster.send_http(node, "/rejoined", timeout=1) is not None
            (ready_nodes.add if is_ready else ready_nodes.discard)(node)
            status = {
                "phase": "Running",
                "conditions": [{"type": "Ready", "status": str(is_ready)}],
            }
            kubernetes.send_request(
                f"{PODS}/{name}/status", {"metadata": {"uid": pod_id}, "status": status}
            )
        time.sleep(0.5)


def check_commits_continue():
    kubernetes = ControlPlane()
    cluster = Cluster("cluster", 12000)
    for node in range(3):
        directory = Path(cluster.continuity_directory, str(node))
        directory.mkdir()
        cluster.node_options[node] = ["--continuity-dir", directory]
    cluster.form_cluster(3)
    kubernetes.run_helm("install", *INSTALL_ARGUMENTS)
    failed_nodes, replaced_nodes, ready_nodes = set(), [], set()
    arguments = (kubernetes, cluster, failed_nodes, replaced_nodes, ready_nodes)
    threading.Thread(target=run_pods, args=arguments, daemon=True).start()
    assert wait_until(lambda: len(ready_nodes) == 3, 60), "the pods are not ready"

    def try_commit():
        return (
            cluster.run_command("append", "agent-1", "receipt", "--timeout", "5s").returncode == 0
        )

    assert try_commit()
    failed_nodes.add(FAILED_NODE)
    cluster.stop_nodes(FAILED_NODE, signal_number=signal.SIGKILL)
    time.sleep(5)
    assert try_commit(), "two nodes do not commit"
    kubernetes.run_helm("upgrade", *INSTALL_ARGUMENTS, "--set", "settings.erase-deadline=12h")
    time.sleep(15)
    outcomes, deadline = [], time.monotonic() + 45
    while time.monotonic() < deadline:
        outcomes.append(try_commit())
        time.sleep(1)
    log_step("status:", cluster.get_status(1).get("summary", "")[:300])
    return (
        not all(outcomes),
        f"with pod {FAILED_NODE} down, pods {replaced_nodes} were replaced, "
        f"and {outcomes.count(False)} of {len(outcomes)} commits failed from 15 s after the"
        f" upgrade",
    )


run_scenario(check_commits_continue)
