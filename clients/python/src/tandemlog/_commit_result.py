"""The result of a commit, which an error can also carry."""

from typing import NamedTuple


class CommitResult(NamedTuple):
    """`timestamp` is in microseconds of cluster time; `offsets` has one entry per append."""

    timestamp: int
    offsets: list[int]
    is_duplicate: bool
