"""Runs each scenario with each client. bin/test-scenarios builds the clients."""

import asyncio
import os
import sys
from pathlib import Path

import pytest
from remote_client import Driver, RemoteClient

from fake_gateway import FakeCluster

DIRECTORY = Path(__file__).parent
COMMANDS = {
    "java": [
        f"{os.environ['JAVA_HOME']}/bin/java",
        "--enable-native-access=ALL-UNNAMED",
        "--class-path",
        f"{os.environ['TANDEM_BUILD_DIRECTORY']}/lib/*",
        DIRECTORY / "JavaDriver.java",
    ],
    "python": [sys.executable, DIRECTORY / "python_driver.py"],
    "typescript": ["node", DIRECTORY / "../typescript/dist/test/scenario-driver.js"],
}


@pytest.fixture(scope="session", params=COMMANDS)
async def driver(request):
    driver = await Driver.start(COMMANDS[request.param])
    yield driver
    await driver.stop()


@pytest.fixture(scope="session")
async def ended_clusters():
    """They keep their ports, which a TypeScript client dials until its calls have timed out."""
    clusters = []
    yield clusters
    for cluster in clusters:
        cluster.close()


@pytest.fixture
async def cluster(ended_clusters):
    """Also fails the scenario if a fake gateway has raised, as for a malformed frame."""
    callback_errors = []
    asyncio.get_running_loop().set_exception_handler(
        lambda _, context: callback_errors.append(context)
    )
    cluster = FakeCluster()
    await cluster.add_node()
    yield cluster
    ended_clusters.append(cluster)
    cluster.credential = "ended"
    for gateway in cluster.gateways:
        gateway.transport.abort()
    assert callback_errors == []


@pytest.fixture
async def create_client(cluster, driver):
    clients = []

    async def create_connected_client(**settings):
        clients.append(RemoteClient(driver))
        await clients[-1].connect(cluster.addresses, **settings)
        return clients[-1]

    yield create_connected_client
    for client in clients:
        await client.abort()


@pytest.fixture
async def client(create_client):
    return await create_client()
