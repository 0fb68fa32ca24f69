"""Records commits through `curl --retry`, which decides by itself what to repeat."""

import asyncio
import json
import time
from asyncio.subprocess import PIPE

from .connection import Endpoint
from .history import History, Submission
from .http_client import HTTP_PORT_OFFSET
from .json_formats import encode_transaction, record_result

EXIT_CODE_PREFIX = "exit code "


def format_request(endpoint: Endpoint, address: str, submission: Submission) -> str:
    """Returns the lines of a curl configuration for one commit."""
    host, _, port = address.rpartition(":")
    scheme = "https" if endpoint.ca_file else "http"
    options = {
        "url": f"{scheme}://{host}:{int(port) + HTTP_PORT_OFFSET}/v1/commit",
        "noproxy": "*",
        "retry": "4",
        "cacert": endpoint.ca_file,
        "oauth2-bearer": endpoint.credential,
        "data-binary": encode_transaction(submission).decode(),
        "write-out": f"\n{EXIT_CODE_PREFIX}%{{exitcode}}\n",
    }
    lines = [f"{name} = {json.dumps(value)}\n" for name, value in options.items() if value]
    # Without a load balancer, a retry reaches a restarting node only with this option.
    return "".join(lines) + "retry-connrefused\n"


async def commit_with_curl(
    endpoint: Endpoint, address: str, submissions: list[Submission], history: History
) -> None:
    """Sends `submissions` one after another. One without a response stays unknown.

    libcurl reuses its connection, and repeats a request whose connection closes without a response.
    """
    for submission in submissions:
        submission.key = submission.content_id
        # curl limits the length of a configuration line.
        submission.sizes = [min(size, 2048) for size in submission.sizes]
        # Separate requests have no order, so each counts as a client.
        history.add_submission(submission, f"curl/{submission.content_id}")
    requests = [format_request(endpoint, address, each) for each in submissions]
    process = await asyncio.create_subprocess_exec(
        "curl", "--disable", "--silent", "--config", "-", stdin=PIPE, stdout=PIPE
    )
    try:
        output, _ = await process.communicate("next\n".join(requests).encode())
    finally:
        if process.returncode is None:
            process.kill()
    remainder = output.decode()
    for submission in submissions:
        bodies, _, remainder = remainder.partition(f"\n{EXIT_CODE_PREFIX}")
        exit_code, _, remainder = remainder.partition("\n")
        submission.result_time = time.monotonic()
        if int(exit_code) == 0:
            # curl prints the body of every attempt.
            record_result(history, submission, json.loads(bodies[bodies.rindex('{"status"') :]))
