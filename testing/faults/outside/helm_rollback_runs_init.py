"""No manifest or hook of the chart may run `cluster init`, which forms a second cluster on emptied
volumes.

The case installs the chart into a real API server and upgrades it. It checks what a rollback to
each revision would apply, and the output of `helm template`.
"""

import re

from kubernetes_rig import CHART, ControlPlane
from outside_rig import run_scenario

ARGUMENTS = ["tandem", CHART, "--set", "image.repository=tandem"]


def check_manifests():
    kubernetes = ControlPlane()
    kubernetes.run_helm("install", *ARGUMENTS)
    kubernetes.run_helm("upgrade", *ARGUMENTS, "--set", "settings.erase-deadline=12h")
    texts = [kubernetes.run_helm("template", *ARGUMENTS)]
    for revision in ("1", "2"):
        for part in ("manifest", "hooks"):
            texts.append(kubernetes.run_helm("get", part, "tandem", "--revision", revision))
    commands = re.findall(r"^[^#\n]*cluster,? init.*", "\n".join(texts), re.MULTILINE)
    return commands, f"the manifests have these commands of init: {commands}"


run_scenario(check_manifests)
