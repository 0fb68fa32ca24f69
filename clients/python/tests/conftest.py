import asyncio

import pytest

from fake_gateway import FakeCluster
from tandemlog import Client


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
