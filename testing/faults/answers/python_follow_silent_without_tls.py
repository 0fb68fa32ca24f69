"""A Python follow goes silent when its TLS cluster is re-created without TLS. --control re-creates
it with TLS.
"""

import asyncio
import subprocess
import tempfile

from rig import IS_CONTROL, TANDEM, Cluster, run_scenario, wait_until

import tandemlog

TIMEOUT_SECONDS = 20


def start_cluster(directory, uses_tls):
    ca_options = ["--tls-ca", f"{directory}/ca.pem"] if uses_tls else []
    key_options = (
        ["--tls-cert", f"{directory}/127.0.0.1.pem", "--tls-key", f"{directory}/127.0.0.1-key.pem"]
        if uses_tls
        else []
    )
    cluster = Cluster(1, ca_options + key_options)
    cluster.start_nodes(0)
    assert wait_until(
        lambda: (
            cluster.run_command(
                "cluster", "init", "--partitions=2", "--replicas=1", *ca_options
            ).returncode
            == 0
        ),
        60,
    )
    return cluster


async def run_test():
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(
            [TANDEM, "tls", "create", "--dir", directory, "127.0.0.1"],
            capture_output=True,
            check=True,
        )
        cluster = start_cluster(directory, uses_tls=True)
        follow = tandemlog.Client(cluster.get_addresses(), tls=f"{directory}/ca.pem").follow(
            "inbox"
        )
        await follow.wait_opened()
        cluster.close()
        await asyncio.to_thread(start_cluster, directory, uses_tls=IS_CONTROL)
        try:
            record = await asyncio.wait_for(anext(follow), TIMEOUT_SECONDS)
            return True, f"the follow continued with {record}"
        except TimeoutError:
            return (
                True,
                f"the follow is still open {TIMEOUT_SECONDS} s after the cluster was re-created",
            )
        except tandemlog.TandemError as error:
            return False, f"the follow ended with {error.code.name}"


run_scenario(run_test)
