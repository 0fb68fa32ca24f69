"""If `create` and `prune` succeed, the latest backup must be intact.

Two jobs, each `create` and then `prune --keep 1`, overlap on one target. The S3 server delays the
write of the second job's manifest until the first job has ended. --control runs the second job
after the first.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from backup_rig import IS_CONTROL, Cluster, log_step, run_scenario, wait_until
from s3_server import S3Server


def check_backups():
    store = S3Server(13900)
    target = ["s3://bucket/backups", "--s3-endpoint", store.endpoint]
    cluster = Cluster("cluster", 12000, size=1).form_cluster()
    cluster.check_command("append", "agent-1", "receipt", "agent-2", "result")
    log_step(cluster.check_command("backup", "create", *target))
    cluster.check_command("append", "agent-1", "receipt", "agent-2", "result")
    release_events = []

    def delay_manifest(method, key):
        if method == "PUT" and "/manifests/" in key and not IS_CONTROL:
            release_events.append(event := threading.Event())
            event.wait(25)

    def run_job():
        results = [cluster.run_command("backup", "create", *target)]
        if results[0].returncode == 0:
            results.append(cluster.run_command("backup", "prune", *target, "--keep", 1))
        log_step([(result.returncode, result.stdout.strip()) for result in results])

    store.before_request = delay_manifest
    with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
        jobs = []
        for count in (1, 2):
            jobs.append(executor.submit(run_job))
            wait_until(lambda count=count: len(release_events) == count or jobs[-1].done(), 20)
        for job, event in zip(jobs, release_events, strict=False):
            event.set()
            job.result()
    log_step(cluster.run_command("backup", "list", *target).stdout)
    result = cluster.run_command("backup", "verify", *target)
    log_step(result.stdout, result.stderr)
    new = Cluster("new", 12010, size=1).form_cluster()
    restored = new.run_command("backup", "restore", *target)
    return (
        restored.returncode != 0,
        f"verify has exited with {result.returncode}, and the restore with {restored.returncode}",
    )


run_scenario(check_backups)
