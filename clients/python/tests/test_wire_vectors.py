"""The vectors that the Java client's WireVectorsTest also reads."""

import json
from pathlib import Path

import pytest

from tandemlog import ErrorCode, Record, StreamState, TandemError, Transaction
from tandemlog import _wire as wire
from tandemlog._history import History, parse_history
from tandemlog._requests import read_state
from tandemlog._zstd import Compressor

VECTORS_FILE = Path(__file__).parents[3] / "api/protocol/test-vectors/wire.json"


def parametrize_vectors(kind):
    return pytest.mark.parametrize("vector", json.loads(VECTORS_FILE.read_text())[kind])


def create_reader(vector):
    return wire.Reader(bytes.fromhex(vector["hex"]))


def build_transaction(vector):
    key, sender = vector.get("idempotency_key"), vector.get("sender")
    transaction = Transaction(idempotency_key=key, sender=sender)
    for arguments in map(dict, vector["operations"]):
        getattr(transaction, arguments.pop("operation"))(**arguments)
    return transaction


@parametrize_vectors("varints")
def test_encodes_and_decodes_varints(vector):
    assert wire.encode_varint(vector["value"]).hex() == vector["hex"]
    assert create_reader(vector).read_varint() == vector["value"]


@parametrize_vectors("hellos")
def test_encodes_hello(vector):
    identity = bytes.fromhex(vector["identity"])
    body = wire.encode_hello(vector["cluster_id"], vector["credential"], identity)
    assert body.hex() == vector["hex"]


@parametrize_vectors("tagged_fields")
def test_encodes_and_decodes_tagged_fields(vector):
    values = {int(tag): bytes.fromhex(value) for tag, value in vector["values"].items()}
    encoded = b"".join(wire.encode_tagged_field(*field) for field in values.items())
    assert encoded.hex() == vector["hex"]
    assert create_reader(vector).read_tagged_fields() == values


@parametrize_vectors("malformed_tagged_fields")
def test_rejects_malformed_tagged_fields(vector):
    with pytest.raises(wire.DECODE_ERRORS):
        create_reader(vector).read_tagged_fields()


@parametrize_vectors("error_codes")
def test_knows_each_error_code(vector):
    code = ErrorCode(vector["wire_code"])
    assert (code.name, code.is_retryable) == (vector["code"], vector["is_retryable"])


@parametrize_vectors("errors")
def test_decodes_errors(vector):
    error = create_reader(vector).read_error()
    assert error.code.name == vector["code"]
    for name in ("message", "stream", "condition", "actual_value"):
        assert getattr(error, name) == vector[name]


@parametrize_vectors("states")
def test_decodes_states(vector):
    state = read_state(create_reader(vector))
    assert state == tuple(vector[name] for name in StreamState._fields)
    for name, default in {"is_closed": False, "metadata": {}, "start_offset": 0}.items():
        assert getattr(state, name) == vector.get(name, default)


@parametrize_vectors("records")
def test_decodes_records_and_rejects_truncated_ones(vector):
    record = Record("a", create_reader(vector), vector["is_headers_only"], History(1, b""), 0, 1)
    assert record.text == vector["data"]
    for name in ("offset", "timestamp", "transaction_id", "sender", "headers", "data_length"):
        assert getattr(record, name) == vector[name]
    body = bytes.fromhex(vector["hex"])
    for length in range(len(body)):
        with pytest.raises(wire.DECODE_ERRORS):
            Record(
                "a", wire.Reader(body[:length]), vector["is_headers_only"], History(1, b""), 0, 1
            )


@parametrize_vectors("transactions")
def test_encodes_transactions(vector):
    content = build_transaction(vector)._encode_content()
    assert content.body.hex() == vector["hex"]
    assert content.tagged_fields.hex() == vector.get("tagged_hex", "")
    assert content.convert_offsets(vector["stream_offsets"]) == vector["append_offsets"]


@parametrize_vectors("compressed_transactions")
def test_compresses_transactions(vector):
    content = build_transaction(vector)._encode_content(Compressor())
    assert (content.body + content.tagged_fields).hex() == vector["hex"]
    assert content.saved_bytes == vector["saved_bytes"]


@parametrize_vectors("invalid_transactions")
def test_rejects_invalid_transactions(vector):
    with pytest.raises(TandemError) as raised:
        build_transaction(vector)._encode_content()
    assert raised.value.code.name == vector["error"]


@pytest.mark.parametrize("chunk_bytes", [1, 2, 5, 7, 100, 1000])
def test_splits_frames_at_any_chunk_boundary(chunk_bytes):
    frames = [(4, b""), (37, bytes(range(200))), (4, b""), (5, b"x")]
    data = b"".join(wire.FRAME_HEADER.pack(1 + len(body), kind) + body for kind, body in frames)
    splitter = wire.FrameSplitter()
    chunks = [data[index : index + chunk_bytes] for index in range(0, len(data), chunk_bytes)]
    assert [frame for chunk in chunks for frame in splitter.split_chunk(chunk)] == frames


def test_http_response_is_named() -> None:
    with pytest.raises(wire.MalformedFrameError, match="the port speaks HTTP"):
        list(wire.FrameSplitter().split_chunk(b"HTTP/1.1 400 Bad Request"))


@parametrize_vectors("histories")
def test_history(vector):
    history = parse_history(vector["text"])
    assert history[2:] == tuple(vector[field] for field in History._fields[2:])
    assert history.encode().hex() == vector.get("hex", vector["text"])


@parametrize_vectors("invalid_histories")
def test_invalid_history(vector):
    with pytest.raises(ValueError, match="hexadecimal digits"):
        parse_history(vector)
