"""Uses a token at one node after its revocation, and records what that achieves."""

import asyncio
import hashlib
import json
import os
import secrets
from typing import Any

from .client import MAX_CREDIT, Client
from .connection import Endpoint, open_session
from .history import COMMITTED, RevokedTokenUse, Submission
from .wire import (
    Decoder,
    FrameType,
    ServerError,
    encode_bytes,
    encode_frame,
    encode_transaction,
    encode_var,
    read_frame,
)

RETRY_DELAY_SECONDS = 0.1
TRIM_ID, DELETE_ID, ADMIN_ID = 1, 2, 3


def create_token_arguments(name: str, token: str) -> dict[str, Any]:
    grants = ["admin", f"append,read,sender,manage:{name}/"]
    return {"name": name, "sha256": hashlib.sha256(token.encode()).hexdigest(), "grants": grants}


def generate_token() -> str:
    return f"tdm_{secrets.token_urlsafe(32)}"


async def append_records(client: Client, streams: list[str]) -> None:
    while True:
        submission = Submission("", "revocation", streams[0], streams, [0] * len(streams))
        await client.submit(submission).wait()
        if submission.status == COMMITTED:
            return
        await asyncio.sleep(RETRY_DELAY_SECONDS)


class TokenHolder:
    """One connection at a time. It sends no write until `start_writes`, and then on each one."""

    def __init__(self, endpoint: Endpoint, administrator: Client, name: str, index: int) -> None:
        self.stream = f"{name}/{index}"
        self.has_connected = asyncio.Event()
        self._endpoint = endpoint
        self._administrator = administrator
        self._use = RevokedTokenUse(name, endpoint.addresses[0])
        self._new_token_name = f"{name}-{index}"
        self._is_revoked = False
        self._writer: asyncio.StreamWriter | None = None

    async def run_until_refused(self) -> None:
        while True:
            try:
                await self._serve_session()
            except (OSError, EOFError):
                pass
            except ServerError as error:
                if self._is_revoked and error.name == "UNAUTHENTICATED":
                    return
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def _serve_session(self) -> None:
        reader, writer, _ = await open_session(self._endpoint, self._use.address, os.urandom(16))
        try:
            self._writer = writer
            follow = encode_var(0) + encode_bytes(f"{self._use.name}/later") + bytes(4)
            writer.write(encode_frame(FrameType.DELIVERY_CREDIT, encode_var(MAX_CREDIT)))
            writer.write(encode_frame(FrameType.FOLLOW_OPEN, follow + encode_var(1, MAX_CREDIT)))
            self.has_connected.set()
            self._send_writes()
            while True:
                self._handle_frame(*await read_frame(reader))
        finally:
            self._writer = None
            writer.transport.abort()

    def _handle_frame(self, frame_type: int, body: Decoder) -> None:
        if frame_type == FrameType.CONNECTION_ERROR:
            raise body.read_error()
        if frame_type == FrameType.RECORD:
            self._use.later_record_count += 1
        elif frame_type == FrameType.RESPONSE:
            request_id, is_error = body.read_var(), body.read_u8()
            if request_id == ADMIN_ID and not is_error:
                arguments_json, must_repeat = body.read_string(), body.read_u8()
                if must_repeat:
                    self._send_token_creation(arguments_json)

    def start_writes(self) -> None:
        self._is_revoked = True
        self._send_writes()

    def _send_writes(self) -> None:
        if not self._is_revoked or self._writer is None:
            return
        self._use.session_count += 1
        stream = self.stream
        commit = encode_var(1, 0, 0) + self._administrator.get_cluster_micros().to_bytes(8)
        commit += bytes(8) + encode_transaction(Submission("", "revoked", stream, [stream], [1]))
        self._send_frame(FrameType.COMMIT, commit)
        trim = encode_var(TRIM_ID) + encode_bytes(stream) + encode_var(1)
        self._send_frame(FrameType.TRIM, trim + bytes(8))
        self._send_frame(FrameType.DELETE, encode_var(DELETE_ID) + encode_bytes(stream) + bytes(8))
        arguments = create_token_arguments(self._new_token_name, generate_token())
        self._send_token_creation(json.dumps(arguments))

    def _send_token_creation(self, arguments_json: str) -> None:
        body = encode_bytes("token.create") + encode_bytes(arguments_json)
        self._send_frame(FrameType.ADMIN, encode_var(ADMIN_ID) + body)

    def _send_frame(self, frame_type: FrameType, body: bytes) -> None:
        if self._writer is not None and not self._writer.is_closing():
            self._writer.write(encode_frame(frame_type, body))

    async def get_effects(self) -> RevokedTokenUse:
        (state,) = (await self._administrator.stat_streams([self.stream], False)).states
        if (state.first_offset, state.next_offset) != (0, 1):
            self._use.changed_streams.append(f"{state}")
        tokens = (await self._administrator.run_admin_command("token.list", {}))["tokens"]
        self._use.has_created_token = any(each["name"] == self._new_token_name for each in tokens)
        return self._use
