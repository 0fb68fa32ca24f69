"""The text that names the history of an offset, in the format of the Java client and HTTP."""

import re
from typing import NamedTuple

_SYNTAX = re.compile("[0-9a-fA-F]{18}([0-9a-fA-F]{16})?")


class History(NamedTuple):
    """A cluster, and its partition's history id from FOLLOW_OPENED, with any timeline id."""

    cluster_id: int
    history_id: bytes


ANY_HISTORY = History(0, b"")


def parse_history(text: str) -> History:
    if not _SYNTAX.fullmatch(text):
        raise ValueError(
            f"history is {text!r}; expected the 34 or 18 hexadecimal digits of a follow"
        )
    encoded = bytes.fromhex(text)
    return History(int.from_bytes(encoded[:8], signed=True), encoded[8:])


def format_history(history: History) -> str:
    return format_cluster_id(history.cluster_id) + (history.history_id.hex() or "00")


def format_cluster_id(cluster_id: int) -> str:
    return cluster_id.to_bytes(8, signed=True).hex()
