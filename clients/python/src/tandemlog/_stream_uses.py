"""Finds the conditions that must not be in flight together with a change of their stream."""

from .transaction import EncodedTransaction


class StreamUses:
    """Counts the changes and checks of streams by one sender's transactions that have a sequence.

    Only the sender's own partition sees them in order. Another partition could check a condition
    before it has received an earlier change.
    """

    __slots__ = ("_change_counts", "_check_counts")

    def __init__(self) -> None:
        self._change_counts: dict[bytes, int] = {}
        self._check_counts: dict[bytes, int] = {}

    def count_transaction(self, content: EncodedTransaction, delta: int) -> None:
        """Adds `content` if `delta` is 1, and removes it if `delta` is -1."""
        _add_to_counts(self._change_counts, content.changed_streams, delta)
        _add_to_counts(self._check_counts, content.checked_streams, delta)

    def conflicts_with(self, content: EncodedTransaction) -> bool:
        return not (
            self._change_counts.keys().isdisjoint(content.checked_streams)
            and self._check_counts.keys().isdisjoint(content.changed_streams)
        )


def _add_to_counts(counts: dict[bytes, int], streams: list[bytes], delta: int) -> None:
    for stream in streams:
        if count := counts.pop(stream, 0) + delta:
            counts[stream] = count
