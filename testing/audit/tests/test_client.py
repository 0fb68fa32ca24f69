"""Checks that the recorder follows the rules of docs/reference/protocol.md."""

import asyncio
import struct

import pytest
from tandem_audit.client import EXPIRED, MAX_SUBMIT_LEAD_MICROS, REFUSED, WHOLE_GATEWAY, Client
from tandem_audit.connection import Endpoint, open_session, run_in_background
from tandem_audit.history import Follow, History, Submission
from tandem_audit.wire import (
    ERROR_NAMES,
    Decoder,
    FrameType,
    encode_bytes,
    encode_frame,
    encode_var,
    read_frame,
)


def test_goaway_before_welcome_is_a_connection_failure() -> None:
    async def send_goaway(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await read_frame(reader)
        writer.write(encode_frame(FrameType.GOAWAY, bytes(2)))
        writer.close()

    async def connect_client() -> None:
        async with await asyncio.start_server(send_goaway, "127.0.0.1", 0) as server:
            address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
            await open_session(Endpoint([address]), address, bytes(16))

    with pytest.raises(ConnectionResetError, match="GOAWAY"):
        asyncio.run(connect_client())


def test_transaction_id_has_the_client_id_of_welcome() -> None:
    submission = Submission("", "content", "sender", ["stream"], [1])
    commit_received = asyncio.Event()

    async def send_welcome(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await read_frame(reader)
        body = struct.pack(">BBqBqBB", 1, 0, 7, 1, 1000, 100, 0) + b"\xab" * 8
        writer.write(encode_frame(FrameType.WELCOME, body))
        await read_frame(reader)
        commit_received.set()
        writer.close()

    async def submit_before_connecting() -> None:
        async with await asyncio.start_server(send_welcome, "127.0.0.1", 0) as server:
            address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
            client = Client(Endpoint([address]), History())
            client.submit(submission)
            async with run_in_background(client.run()):
                await commit_received.wait()

    asyncio.run(submit_before_connecting())

    assert submission.transaction_id == "abababababababab-1"


@pytest.mark.parametrize(("actual_value", "expected_count"), [(WHOLE_GATEWAY, 1), (0, 0)])
def test_only_a_refusal_by_the_whole_gateway_reconnects(
    actual_value: int, expected_count: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    client = Client(Endpoint([]), History())
    reconnects: list[None] = []
    monkeypatch.setattr(client, "reconnect", lambda: reconnects.append(None))
    client.submit(Submission("", "content", "sender", ["stream"], [1]))
    client.pending[1].charged_bytes = 1
    code = next(code for code, name in enumerate(ERROR_NAMES) if name == "UNAVAILABLE")
    error = encode_var(code) + bytes(3) + struct.pack(">q", actual_value)

    client.on_frame(FrameType.COMMIT_RESULT, Decoder(encode_var(1) + bytes([REFUSED]) + error))

    assert len(reconnects) == expected_count


def test_lowers_a_submit_time_that_came_from_a_clock_far_ahead(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    client = Client(Endpoint([]), History())
    client.obeys_commit_window = False
    monkeypatch.setattr(client, "is_connected", lambda: True)
    monkeypatch.setattr(client, "get_cluster_micros", lambda: 3 * MAX_SUBMIT_LEAD_MICROS)
    client.submit(Submission("", "first", "sender", ["stream"], [1]))
    monkeypatch.setattr(client, "get_cluster_micros", lambda: 5)

    client.on_frame(FrameType.COMMIT_RESULT, Decoder(encode_var(1) + bytes([EXPIRED])))
    client.submit(Submission("", "second", "sender", ["stream"], [1]))

    assert client.pending[2].submit_micros == 5


@pytest.mark.parametrize(
    ("message", "expected_error", "expected_frames"),
    [
        ("partition 2 has started a new timeline", "", ["FOLLOW_CLOSE", "FOLLOW_OPEN"]),
        ("any other cause", "UNAVAILABLE", ["FOLLOW_CLOSE"]),
    ],
)
def test_only_a_new_timeline_reopens_a_follow(
    message: str, expected_error: str, expected_frames: list[str], monkeypatch: pytest.MonkeyPatch
) -> None:
    client = Client(Endpoint([]), History())
    follow = Follow("stream", "tail", 0, 0)
    follow_id = client.open_follow(follow)
    frames: list[str] = []
    monkeypatch.setattr(client, "send", lambda frame_type, _: frames.append(frame_type.name))
    code = ERROR_NAMES.index("UNAVAILABLE")
    body = encode_var(follow_id, code) + encode_bytes(message) + bytes(10)

    client.on_frame(FrameType.FOLLOW_ENDED, Decoder(body))
    client.on_frame(FrameType.FOLLOW_CLOSED, Decoder(encode_var(follow_id)))

    assert (follow.end_error, frames) == (expected_error, expected_frames)
