"""Only `helm install` may create the Job that runs `cluster init`.

The case installs the chart into a real API server, upgrades it, and rolls back to the first
revision. --control upgrades twice, and rolls back to the second revision.
"""

from kubernetes_rig import CHART, ControlPlane
from outside_rig import IS_CONTROL, run_scenario

ARGUMENTS = ["tandem", CHART, "--set", "image.repository=tandem"]


def check_rollback():
    kubernetes = ControlPlane()

    def list_jobs():
        jobs = kubernetes.send_request("/apis/batch/v1/namespaces/default/jobs")["items"]
        return [job["metadata"]["name"] for job in jobs]

    kubernetes.run_helm("install", *ARGUMENTS)
    assert list_jobs() == ["tandem-init"]
    for hours in (12, 6)[: 1 + IS_CONTROL]:
        kubernetes.run_helm("upgrade", *ARGUMENTS, "--set", f"settings.erase-deadline={hours}h")
    assert list_jobs() == []
    kubernetes.run_helm("rollback", "tandem")
    return list_jobs(), f"the rollback has created the Jobs {list_jobs()}"


run_scenario(check_rollback)
