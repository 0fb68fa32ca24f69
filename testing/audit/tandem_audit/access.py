"""Checks that every node enforces TLS and tokens after the faults."""

import asyncio
import dataclasses

from .client import Client
from .connection import Endpoint, open_session, stop_task
from .history import History, Submission
from .wire import ServerError

FOREIGN_STREAM = "foreign/stream"


async def check_access(endpoint: Endpoint, revoked_token: str) -> list[str]:
    """Returns the violations. The token of `endpoint` must not cover FOREIGN_STREAM."""
    violations = []
    refused_endpoints = {
        "no credential": dataclasses.replace(endpoint, credential=""),
        "a wrong token": dataclasses.replace(endpoint, credential=endpoint.credential[:-4]),
        "a revoked token": dataclasses.replace(endpoint, credential=revoked_token),
        "no TLS": dataclasses.replace(endpoint, ca_file=None),
    }
    for address in endpoint.addresses:
        for description, refused in refused_endpoints.items():
            try:
                (await open_session(refused, address, bytes(16)))[1].close()
                outcome = "WELCOME"
            except ServerError as error:
                outcome = error.name
            if outcome != "UNAUTHENTICATED":
                violations.append(f"{address} answered {outcome} to {description}")
        client = Client(dataclasses.replace(endpoint, addresses=[address]), History())
        task = asyncio.create_task(client.run())
        submission = Submission("", "denied", "audit/a", ["audit/a", FOREIGN_STREAM], [1, 1])
        await client.submit(submission).wait()
        try:
            await client.stat_streams([FOREIGN_STREAM], is_snapshot=False)
            outcome = "a result"
        except ServerError as error:
            outcome = error.name
        await stop_task(task)
        if (submission.error, outcome) != ("PERMISSION_DENIED", "PERMISSION_DENIED"):
            violations.append(f"{address} out of scope: commit {submission}, stat {outcome}")
    return violations
