"""A client that has another client's id must not stop that client's commits.

A search for a matching id takes about 2^64 / N hashes for N known ids. The script stands in for its
result: it gives the clients of two tokens the same identity. --control gives them their own.
"""

import asyncio
import secrets
from unittest import mock

import rig

import tandemlog

SEQUENCE_COUNT = 2000


def create_client(address: str, token: str, identity: bytes) -> tandemlog.Client:
    with mock.patch("secrets.token_bytes", return_value=identity):
        return tandemlog.Client(address, credential=token, pin_gateway=True)


async def commit_after_other_client(cluster: rig.Cluster) -> tuple[bool, str]:
    identity = secrets.token_bytes(16)
    other_identity = secrets.token_bytes(16) if rig.IS_CONTROL else identity
    token, other_token = (cluster.create_token(name, f"append,sender:{name}") for name in "ab")
    client = create_client(cluster.get_address(0), token, identity)
    other_client = create_client(cluster.get_address(1), other_token, other_identity)
    try:
        await client.commit(tandemlog.Transaction().append("a", "first"))
        transactions = [tandemlog.Transaction().append("b", "x") for _ in range(SEQUENCE_COUNT)]
        await asyncio.gather(*map(other_client.commit, transactions))
        try:
            await client.commit(tandemlog.Transaction().append("a", "second"), timeout=5)
        except tandemlog.TandemError as error:
            print(f"the second commit failed: {error}")
    finally:
        await asyncio.gather(client.close(), other_client.close())
    record_count = len(cluster.call_http(0, "/v1/read", {"streams": ["a"]})[1])
    return record_count != 2, f"{record_count} of the client's 2 records were committed"


def run_test() -> tuple[bool, str]:
    cluster = rig.Cluster(3).enable_secret().initialize("--partitions", "1")
    return asyncio.run(commit_after_other_client(cluster))


rig.run_scenario(run_test)
