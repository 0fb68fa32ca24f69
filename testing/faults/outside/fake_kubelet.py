"""Stands in for the kubelet and the cluster's DNS. It runs each pod's own command as a process."""

import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

from kubernetes_rig import PODS
from outside_rig import RESOURCES, ROOT, TANDEM, log_step

NODE_DOMAIN = "tandem-nodes.default.svc"
# The pods run without TLS and a secret, which packaging/chart-test covers.
OMITTED_PREFIXES = ("TANDEM_TLS", "TANDEM_SECRET")
PROBE_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get_ip_address(name):
    return f"127.0.1.{int(name.rpartition('-')[2]) + 1}"


class Kubelet:
    """Needs its own mount namespace, for /etc/hosts. A pod in `failed_names` has no machine."""

    def __init__(self, kubernetes):
        self.kubernetes = kubernetes
        self.failed_names, self.ready_names, self.started_names = set(), set(), []
        self.pods_by_name = {}
        self.memory_directory = Path(tempfile.mkdtemp(prefix="tandem-test-", dir="/dev/shm"))
        self.is_closed = False
        hosts_file = ROOT / "hosts"
        hosts_file.write_text("127.0.0.1 localhost\n")
        subprocess.run(["mount", "--bind", hosts_file, "/etc/hosts"], check=True)
        self.thread = threading.Thread(target=self.run_pods, daemon=True)
        self.thread.start()
        RESOURCES.insert(0, self)

    def get_client_environment(self):
        servers = ",".join(f"tandem-{index}.{NODE_DOMAIN}:7400" for index in range(3))
        return {"TANDEM_SERVERS": servers, "PATH": f"{Path(TANDEM).parent}:{os.environ['PATH']}"}

    def run_pods(self):
        while not self.is_closed:
            listing = self.kubernetes.send_request(PODS)
            if listing:
                self.reconcile_pods({pod["metadata"]["name"]: pod for pod in listing["items"]})
            time.sleep(0.3)

    def reconcile_pods(self, manifests):
        for name, (uid, process) in list(self.pods_by_name.items()):
            is_failed = name in self.failed_names
            if is_failed or manifests.get(name, {}).get("metadata", {}).get("uid") != uid:
                self.stop_pod(name, signal.SIGKILL if is_failed else signal.SIGTERM)
            elif process.poll() is not None and "job-name" not in str(manifests[name]):
                self.start_container(manifests[name])
        names = [name for name in manifests if name.removeprefix("tandem-").isdigit()]
        lines = [f"{get_ip_address(name)} {name}.{NODE_DOMAIN}\n" for name in names]
        with (ROOT / "hosts").open("r+") as hosts_file:
            hosts_file.write(("127.0.0.1 localhost\n" + "".join(lines)).ljust(999) + "\n")
        for name, manifest in manifests.items():
            if name not in self.pods_by_name and name not in self.failed_names:
                log_step(f"pod {name} starts")
                self.started_names.append(name)
                self.start_container(manifest)
            self.report_status(name, manifest, name in names)

    def start_container(self, manifest):
        name, uid = manifest["metadata"]["name"], manifest["metadata"]["uid"]
        container = manifest["spec"]["containers"][0]
        directory = self.memory_directory / uid
        directory.mkdir(exist_ok=True)
        environment = os.environ | self.get_client_environment()
        for variable in container["env"]:
            if "value" in variable and not variable["name"].startswith(OMITTED_PREFIXES):
                environment[variable["name"]] = variable["value"].replace("$(POD_NAME)", name)
        if "TANDEM_LISTEN" in environment:
            environment["TANDEM_LISTEN"] = f"{get_ip_address(name)}:7400"
            environment["TANDEM_DATA_DIR"] = str(ROOT / f"claim-{name}")
            environment["TANDEM_CONTINUITY_DIR"] = str(directory)
        paths = {
            "/scripts/start-node.sh": "packaging/helm/tandem/files/start-node.sh",
            "/tmp/cluster-id": str(directory / "cluster-id"),
        }
        with (ROOT / f"log-{name}").open("a") as log:
            self.pods_by_name[name] = (
                uid,
                subprocess.Popen(
                    [paths.get(part, part) for part in container["command"]],
                    env=environment,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                ),
            )

    def stop_pod(self, name, signal_number):
        _, process = self.pods_by_name.pop(name)
        self.ready_names.discard(name)
        if process.poll() is None:
            os.killpg(process.pid, signal_number)
        process.wait()

    def report_status(self, name, manifest, is_node):
        if is_node:
            is_ready = name in self.pods_by_name and self.check_probe(name, manifest)
            (self.ready_names.add if is_ready else self.ready_names.discard)(name)
            conditions = [{"type": "Ready", "status": str(is_ready)}]
            status = {"phase": "Running", "conditions": conditions}
        else:
            exit_code = self.pods_by_name[name][1].poll()
            status = {"phase": {None: "Running", 0: "Succeeded"}.get(exit_code, "Failed")}
        patch = {"metadata": {"uid": manifest["metadata"]["uid"]}, "status": status}
        self.kubernetes.send_request(f"{PODS}/{name}/status", patch)

    def check_probe(self, name, manifest):
        path = manifest["spec"]["containers"][0]["readinessProbe"]["httpGet"]["path"]
        try:
            PROBE_OPENER.open(f"http://{get_ip_address(name)}:8400{path}", timeout=2).close()
        except OSError:
            return False
        return True

    def close(self):
        self.is_closed = True
        self.thread.join()
        for name in list(self.pods_by_name):
            self.stop_pod(name, signal.SIGKILL)
        shutil.rmtree(self.memory_directory, ignore_errors=True)
