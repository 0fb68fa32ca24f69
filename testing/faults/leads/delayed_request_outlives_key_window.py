"""A keyed HTTP commit that a proxy delays must not be stored beside its repeat.

The windows are 5 s and 15 s. A proxy stalls while it has the first attempt. The caller gives up
after 1 s, and repeats the commit directly. The proxy resumes after 40 s, or with --control after 5
s.
"""

import asyncio
import functools
import json

from lead_rig import FIRST_PORT, HTTP_PORT_OFFSET, IS_CONTROL, Cluster, run_scenario, wait_for

PROXY_PORT = FIRST_PORT + 30
EXCHANGE = {"idempotency_key": "call-81", "appends": [{"stream": "agent-1", "data": "result"}]}


async def forward_request(is_resumed, statuses, reader, writer):
    """Serves one request as a proxy that sends nothing before `is_resumed` is set."""
    await is_resumed.wait()
    request = await reader.read(65536)
    node_reader, node_writer = await asyncio.open_connection(
        "127.0.0.1", FIRST_PORT + HTTP_PORT_OFFSET
    )
    node_writer.write(request)
    statuses.append(await node_reader.readline())
    node_writer.close()
    writer.close()


async def scenario():
    cluster = Cluster(1, ["--retry-window", "5s", "--key-window", "15s"]).form_cluster(2)
    is_resumed, statuses = asyncio.Event(), []
    await asyncio.start_server(
        functools.partial(forward_request, is_resumed, statuses), "127.0.0.1", PROXY_PORT
    )
    body = json.dumps(EXCHANGE)
    _, writer = await asyncio.open_connection("127.0.0.1", PROXY_PORT)
    writer.write(
        f"POST /v1/commit?timeout_ms=1000 HTTP/1.1\r\n"
        f"Host: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    )
    await asyncio.sleep(1)
    writer.close()
    status, result = cluster.post_commit(0, EXCHANGE)
    assert status == 200, result
    assert not result["duplicate"], result
    await asyncio.sleep(5 if IS_CONTROL else 40)
    is_resumed.set()
    assert await wait_for(lambda: statuses, 10), "the node has not answered the proxy"
    copy_count = len(cluster.send_http(0, "GET", "/v1/read?stream=agent-1").splitlines())
    return copy_count > 1, f"two calls within 1 s with one key stored {copy_count} records"


run_scenario(scenario)
