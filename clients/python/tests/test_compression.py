"""Compression against a fake gateway. test_cluster.py has the cases with real nodes."""

import random

import pytest

from fake_gateway import wait_until
from tandemlog import Client, Transaction, _zstd


@pytest.mark.parametrize("length", [256, 70_000, 4 << 20])
def test_frames_are_single_segments_with_a_checksum(length):
    data = random.Random(1).randbytes(length // 2).hex().encode()
    frame = _zstd.Compressor().compress_data(data)
    assert frame[4] & 0x3F == 0x24
    assert _zstd.decompress_frame(frame, length) == data


@pytest.mark.parametrize("data", [bytes(255), random.Random(1).randbytes(2048)], ids=len)
def test_leaves_short_and_incompressible_data_unchanged(data):
    content = Transaction().append("a", data)._encode_content(_zstd.Compressor())
    assert content == Transaction().append("a", data)._encode_content(None)


def test_refuses_frames_that_do_not_have_the_declared_length():
    frame = _zstd.Compressor().compress_data(bytes(300))
    for invalid, length in [(frame, 299), (frame, 301), (frame[:-1], 300), (frame * 2, 300)]:
        with pytest.raises(ValueError, match="not one frame"):
            _zstd.decompress_frame(invalid, length)


async def test_checks_the_setting(monkeypatch):
    with pytest.raises(ValueError, match='expected "zstd" or "none"'):
        Client("127.0.0.1:1", compression="gzip")
    monkeypatch.setattr(_zstd, "_library", None)
    with pytest.raises(ValueError, match=r"backports\.zstd"):
        Client("127.0.0.1:1", compression="zstd")


async def test_charges_the_commit_window_by_uncompressed_size(cluster, create_client):
    cluster.commit_window_bytes = 100_000
    client = await create_client()
    commits = [client.commit(Transaction().append("a", bytes(60_000))) for _ in range(3)]
    first, second = await cluster.take_commits(2)
    await client.stat("a")
    assert len(first.text) < 100
    assert cluster.commits.empty()
    first.answer_offset()
    second.answer_offset()
    await wait_until(cluster.commits.qsize)
    cluster.commits.get_nowait().answer_offset()
    assert [(await commit).offsets for commit in commits] == [[0]] * 3
