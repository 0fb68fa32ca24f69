"""Runs etcd, kube-apiserver and kube-controller-manager on loopback, without a kubelet.

These three programs and helm must be on PATH.
"""

import json
import os
import shutil
import ssl
import subprocess
import urllib.error
import urllib.request

from outside_rig import RESOURCES, ROOT, wait_until

SERVER = "https://127.0.0.1:16443"
TOKEN = "test-token"
CHART = "packaging/helm/tandem"
PODS = "/api/v1/namespaces/default/pods"


class ControlPlane:
    def __init__(self):
        for program in ("etcd", "kube-apiserver", "kube-controller-manager", "helm", "openssl"):
            assert shutil.which(program), f"{program} is not on PATH"
        self.root = ROOT / "kubernetes"
        self.root.mkdir()
        self.processes = []
        RESOURCES.append(self)
        key_file, token_file = self.root / "key.pem", self.root / "tokens.csv"
        subprocess.run(
            ["openssl", "genrsa", "-out", key_file, "2048"], check=True, capture_output=True
        )
        token_file.write_text(f"{TOKEN},admin,1,system:masters\n")
        self.start_program("etcd", f"--data-dir={self.root}/etcd")
        self.start_program(
            "kube-apiserver",
            "--etcd-servers=http://127.0.0.1:2379",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--secure-port=16443",
            "--endpoint-reconciler-type=none",
            "--service-cluster-ip-range=10.0.0.0/24",
            "--disable-admission-plugins=ServiceAccount",
            "--service-account-issuer=test",
            f"--service-account-key-file={key_file}",
            f"--service-account-signing-key-file={key_file}",
            f"--token-auth-file={token_file}",
            f"--cert-dir={self.root}",
        )
        certificate_file = self.root / "apiserver.crt"
        assert wait_until(certificate_file.exists, 60), "kube-apiserver has not started"
        assert wait_until(lambda: self.send_request("/api/v1/namespaces/default"), 60)
        self.config_file = self.root / "config"
        cluster = {"server": SERVER, "certificate-authority": str(certificate_file)}
        config = {
            "apiVersion": "v1",
            "kind": "Config",
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "test", "user": {"token": TOKEN}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            "current-context": "test",
        }
        self.config_file.write_text(json.dumps(config))
        self.start_program(
            "kube-controller-manager",
            f"--kubeconfig={self.config_file}",
            "--controllers=statefulset,garbagecollector,disruption,job",
            "--leader-elect=false",
            "--secure-port=0",
        )

    def start_program(self, *command):
        with (self.root / f"{command[0]}.log").open("w") as log:
            self.processes.append(subprocess.Popen(command, stdout=log, stderr=log))

    def send_request(self, path, patch=None):
        """Returns the decoded response, or None after an error."""
        request = urllib.request.Request(
            SERVER + path,
            data=patch and json.dumps(patch).encode(),
            method="PATCH" if patch else "GET",
            headers={
                "Authorization": f"Bearer {TOKEN}",
                "Content-Type": "application/merge-patch+json",
            },
        )
        try:
            context = ssl.create_default_context(cafile=self.root / "apiserver.crt")
            opener = urllib.request.build_opener(
                urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
            )
            with opener.open(request, timeout=5) as response:
                return json.load(response)
        except OSError:
            return None

    def get_environment(self):
        return os.environ | {"HOME": str(self.root), "KUBECONFIG": str(self.config_file)}

    def run_program(self, *command):
        return subprocess.run(command, env=self.get_environment(), capture_output=True, text=True)

    def run_helm(self, *arguments):
        result = self.run_program("helm", *arguments)
        assert result.returncode == 0, f"helm {arguments} failed: {result.stderr}"
        return result.stdout

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()
