"""The chart's documented procedures must finish, and none may stop commits or lose a record.

Helm, `replace-pods` and Kubernetes' own controllers run an installation, a bad setting and its
rollback, an upgrade beside a failed machine, a replaced volume, and changes of size. Needs kubectl.
"""

import json
import os
import shutil
import subprocess
import sys

if "--unshared" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--unshared"])

from fake_kubelet import NODE_DOMAIN, Kubelet
from kubernetes_rig import CHART, ControlPlane
from outside_rig import RESOURCES, ROOT, log_step, run_scenario, run_tandem, wait_until

VALUES = "image.repository=tandem,javaOptions=-XX:MaxRAM=1g"
STREAMS = [f"agent-{index}" for index in range(12)]
# Without a kubelet, "kubectl exec POD -- COMMAND" runs the command here.
KUBECTL_WRAPPER = '#!/bin/bash\n[ "$1" = exec ] && exec "${@:4}"\nexec %s "$@"\n'


class BrokenPromiseError(Exception):
    pass


def require(condition, description):
    if not condition:
        raise BrokenPromiseError(description)


class Release:
    def __init__(self):
        assert shutil.which("kubectl"), "kubectl is not on PATH"
        self.kubernetes = ControlPlane()
        self.kubelet = Kubelet(self.kubernetes)
        self.commit_count = 0
        self.script = None
        RESOURCES.append(self)
        (ROOT / "kubectl").write_text(KUBECTL_WRAPPER % shutil.which("kubectl"))
        (ROOT / "kubectl").chmod(0o755)

    def run_tandem(self, *arguments):
        return run_tandem(*arguments, environment=self.kubelet.get_client_environment())

    def run_upgrade(self, values):
        command = ["helm", "upgrade", "tandem", CHART, "--set", f"{VALUES},{values}"]
        return self.kubernetes.run_program(*command).returncode == 0

    def run_rollback(self, revision):
        return self.kubernetes.run_program("helm", "rollback", "tandem", revision).returncode == 0

    def commit_records(self, situation):
        appends = [part for stream in STREAMS for part in (stream, "x")]
        result = self.run_tandem("append", *appends, "--timeout", "15s")
        require(result.returncode == 0, f"a commit failed {situation}: {result.stderr}")
        self.commit_count += 1

    def wait_until_ready(self, count):
        has_passed = wait_until(lambda: len(self.kubelet.ready_names) == count, 120)
        require(has_passed, f"the ready pods are {self.kubelet.ready_names}, expected {count}")

    def start_script(self):
        self.kubelet.started_names.clear()
        environment = self.kubernetes.get_environment() | self.kubelet.get_client_environment()
        environment["PATH"] = f"{ROOT}:{environment['PATH']}"
        self.script = subprocess.Popen(["packaging/helm/replace-pods", "tandem"], env=environment)

    def finish_script(self):
        while self.script.poll() is None:
            self.commit_records("during replace-pods")
        require(self.script.returncode == 0, "replace-pods failed")

    def close(self):
        if self.script:
            self.script.kill()


def roll_back_bad_setting(release):
    assert release.run_upgrade("settings.erase-deadline=never-valid")
    release.start_script()
    assert wait_until(lambda: release.kubelet.started_names, 30), "no pod was replaced"
    has_continued = wait_until(lambda: len(release.kubelet.started_names) > 1, 8)
    require(not has_continued, "the rollout went on after a pod that does not start")
    require(release.run_rollback("1"), "the rollback beside a broken pod failed")
    release.finish_script()


def upgrade_beside_failed_machine(release):
    release.kubelet.failed_names.add("tandem-0")
    release.wait_until_ready(2)
    assert release.run_upgrade("settings.erase-deadline=12h")
    release.start_script()
    has_replaced = wait_until(lambda: release.kubelet.started_names, 10)
    require(not has_replaced, "a pod was replaced beside a failed machine")
    release.commit_records("beside a failed machine")
    release.kubelet.failed_names.clear()
    release.finish_script()
    require(len(set(release.kubelet.started_names)) == 3, "a pod is still outdated")


def replace_volumes(release):
    for name in ("tandem-1", "tandem-0"):
        release.kubelet.failed_names.add(name)
        release.wait_until_ready(2)
        shutil.rmtree(ROOT / f"claim-{name}")
        assert release.kubernetes.run_program("kubectl", "delete", "pod", name).returncode == 0
        release.kubelet.failed_names.clear()
        release.wait_until_ready(3)
        release.commit_records("after a replaced volume")


def change_size(release):
    assert release.run_upgrade("nodeCount=4")
    release.wait_until_ready(4)
    history = json.loads(release.kubernetes.run_helm("history", "tandem", "--output", "json"))
    require(not release.run_upgrade("nodeCount=3"), "an upgrade has deleted a member")
    require(not release.run_rollback("1"), "a rollback has deleted a member")
    # Helm leaves a refused rollback pending.
    require(release.run_rollback(str(history[-1]["revision"])), "the release stays pending")
    require("tandem-3" in release.kubelet.pods_by_name, "the pod of a member is gone")
    assert release.run_tandem("node", "remove", f"tandem-3.{NODE_DOMAIN}:7400").returncode == 0
    require(release.run_upgrade("nodeCount=3"), "the upgrade after the removal failed")
    release.commit_records("after the removal")


def check_life_cycle():
    release = Release()
    release.kubernetes.run_helm("install", "tandem", CHART, "--set", VALUES)
    result = release.run_tandem("cluster", "init", "--expected-nodes", "3", "--timeout", "100s")
    assert result.returncode == 0, result.stderr
    try:
        release.wait_until_ready(3)
        for run_step in (
            roll_back_bad_setting,
            upgrade_beside_failed_machine,
            replace_volumes,
            change_size,
        ):
            log_step(run_step.__name__)
            run_step(release)
    except BrokenPromiseError as error:
        return True, str(error)
    record_count = len(release.run_tandem("read", *STREAMS).stdout.splitlines())
    expected_count = release.commit_count * len(STREAMS)
    return record_count != expected_count, f"{record_count} of {expected_count} records remain"


run_scenario(check_life_cycle)
