"""The protocol's limits, and the checks of arguments against them."""

import re

from .errors import ErrorCode, TandemError

MAX_NAME_BYTES = 255
MAX_RECORD_DATA_BYTES = 4 << 20
MAX_RECORD_HEADER_BYTES = 64 << 10
MAX_TRANSACTION_BYTES = 16 << 20
MAX_TRANSACTION_STREAMS = 1024
MAX_TRANSACTION_RECORDS = 10_000
MAX_TRANSACTION_CURSORS = 1024
MAX_METADATA_BYTES = 4 << 10
MAX_FOLLOWS_PER_CONNECTION = 1_000_000
MAX_STAT_STREAMS = 100_000
MAX_LIST_PAGE_STREAMS = 10_000
MAX_REQUESTS_PER_CONNECTION = 1024
MAX_FINISHED_EXCEPTIONS = 4096
MAX_FRAME_BYTES = 32 << 20
MAX_SUBMIT_LEAD_MICROS = 86_400_000_000
COMMIT_OVERHEAD_BYTES = 512
MAX_INT64 = (1 << 63) - 1

_INVALID_NAME_CHARACTER = re.compile("[\x00-\x1f\x7f-\x9f\ud800-\udfff]")


def check_limit(quantity: str, value: int, limit: int) -> None:
    if value > limit:
        message = f"{quantity} is {value}, which exceeds the limit of {limit}"
        raise TandemError(ErrorCode.LIMIT_EXCEEDED, message, actual_value=value)


def check_range(name: str, value: int, minimum: int, maximum: int = MAX_INT64) -> None:
    if not isinstance(value, int):
        raise TypeError(f"{name} is {value!r}; expected an int")
    if not minimum <= value <= maximum:
        raise ValueError(f"{name} is {value}; expected {minimum} to {maximum}")


def check_timeout(name: str, seconds: float) -> None:
    if not seconds > 0:
        raise ValueError(f"{name} is {seconds}; expected a positive number of seconds")


def encode_name(kind: str, name: str) -> bytes:
    """Returns `name` as UTF-8, or raises. `kind` says what the name is, for the message."""
    if match := _INVALID_NAME_CHARACTER.search(name):
        message = f"{kind} has the invalid character U+{ord(match[0]):04X} at index {match.start()}"
        raise TandemError(ErrorCode.INVALID_REQUEST, message)
    if not name:
        raise TandemError(ErrorCode.INVALID_REQUEST, f"{kind} is empty")
    encoded = name.encode()
    check_limit(f"{kind} length in bytes", len(encoded), MAX_NAME_BYTES)
    return encoded


def check_prefix(prefix: str) -> None:
    if prefix != "":
        encode_name("prefix", prefix)


def check_placement_key(key: str) -> None:
    if not isinstance(key, str):
        raise TypeError(f"placement_key is {key!r}; expected a str")
    if "}" in key:
        raise ValueError("placement_key contains }; give the key without its braces")
    try:
        encoded = encode_name("placement_key", key)
        check_limit("placement_key length in bytes", len(encoded), MAX_NAME_BYTES - len("{}"))
    except TandemError as error:
        raise ValueError(error.message) from None


def encode_stream_name(name: str) -> bytes:
    encoded = encode_name("stream name", name)
    if name[0] == "$":
        message = f'stream name "{name}" starts with the reserved character $'
        raise TandemError(ErrorCode.INVALID_REQUEST, message)
    return encoded
