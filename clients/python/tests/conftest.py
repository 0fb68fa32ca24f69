import asyncio

import pytest

from fake_gateway import FakeCluster
from local_cluster import LocalCluster
from tandemlog import Client, connect


@pytest.fixture
async def cluster():
    """Also fails the test if a callback of the client or of a fake gateway has raised."""
    callback_errors = []
    asyncio.get_running_loop().set_exception_handler(
        lambda _, context: "future" in context or callback_errors.append(context)
    )
    cluster = FakeCluster()
    await cluster.add_node()
    yield cluster
    cluster.close()
    assert callback_errors == []


@pytest.fixture
async def create_client(cluster):
    clients = []

    async def create_connected_client(**settings):
        clients.append(Client(cluster.addresses, **{"silence_timeout": 60, **settings}))
        await clients[-1].wait_connected()
        return clients[-1]

    yield create_connected_client
    for client in clients:
        await client.abort()


@pytest.fixture
async def client(create_client):
    return await create_client()


@pytest.fixture(scope="session")
def real_node(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("node"), 1, ["--partitions", 4]) as nodes:
        yield nodes


@pytest.fixture
async def real_client(real_node):
    async with connect(real_node.addresses[0]) as client:
        yield client
