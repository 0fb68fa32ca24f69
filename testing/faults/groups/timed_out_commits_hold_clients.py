"""Timed-out HTTP commits of other tokens must not lock a healthy caller out.

Two of five nodes are killed. 24 tokens each send one commit to an unavailable partition, with
--http-max-clients 16 and --http-threads 4. Three probes follow each, so that all commits reach one
thread. A healthy caller then sends 40 commits to an available partition. --control sends no
timed-out commit.
"""

import asyncio
import contextlib
import http.client
import json
import os
import secrets
from collections import Counter

from group_rig import FIRST_PORT, IS_CONTROL, Cluster, choose_outage, run_scenario, wait_for

THREAD_COUNT = 4


def send_request(node: int, method: str, path: str, **request: object) -> int:
    """Returns the status of one request on a new connection."""
    connection = http.client.HTTPConnection("127.0.0.1", FIRST_PORT + 10 + node, timeout=10)
    with contextlib.closing(connection):
        connection.request(method, path, **request)
        return connection.getresponse().status


def post_commit(node: int, token: str, stream: str) -> int:
    headers = {"Authorization": "Bearer " + token, "Idempotency-Key": secrets.token_hex(8)}
    body = json.dumps({"appends": [{"stream": stream, "data": "x"}]})
    return send_request(node, "POST", "/v1/commit?timeout_ms=300", body=body, headers=headers)


async def run_case() -> tuple[int, str]:
    cluster = Cluster(5, ["--http-max-clients", "16", "--http-threads", str(THREAD_COUNT)])
    secret_path = cluster.root / "secret"
    secret_path.write_text(secrets.token_hex(24))
    secret_path.chmod(0o600)
    os.environ["TANDEM_SECRET_FILE"] = str(secret_path)
    cluster.wait_healthy = lambda: True  # The rig's request for the status has no credential.
    cluster.form_cluster(10)
    assert await wait_for(
        lambda: '"healthy":true' in cluster.run_command("status", "--json").stdout, 60
    )
    healthy_token, *tokens = [
        cluster.run_command(
            "token", "create", f"t{index}", "--allow", "append,sender:s"
        ).stdout.strip()
        for index in range(25)
    ]
    killed_nodes, *partitions = choose_outage(cluster)
    node = min(set(range(5)) - killed_nodes)
    [blocked], [available] = (cluster.find_names("s", partition) for partition in partitions)
    cluster.kill_nodes(*killed_nodes)
    await asyncio.sleep(12)
    statuses = Counter()
    for token in [] if IS_CONTROL else tokens:
        statuses[post_commit(node, token, blocked)] += 1
        for _ in range(THREAD_COUNT - 1):
            send_request(node, "GET", "/live")
    await asyncio.sleep(25)
    healthy = Counter(post_commit(node, healthy_token, available) for _ in range(40))
    return healthy[503], f"unavailable partition: {dict(statuses)}; healthy caller: {dict(healthy)}"


run_scenario(run_case)
