"""The senders that wait for the transactions which the client has dropped.

A dropped transaction stores its own position, so a stopped sender takes constant memory.
"""

from dataclasses import dataclass
from typing import NamedTuple

from .errors import ErrorCode, TandemError
from .transaction import EncodedTransaction


@dataclass(eq=False, slots=True)
class _Gap:
    """The indexes of a sender's dropped transactions, which follow all those of its chain."""

    # The indexes run from this negative value to -1.
    first_index: int = 0


class GapPosition(NamedTuple):
    gap: _Gap
    gap_index: int


class StoppedSenders:
    def __init__(self) -> None:
        self._gaps: dict[str, _Gap] = {}

    def check_turn(self, content: EncodedTransaction, position: GapPosition | None) -> None:
        """Raises ABORTED if the sender waits for another transaction than that at `position`."""
        gap = self._gaps.get(content.sender)
        if gap and content.is_ordered and position != (gap, gap.first_index):
            raise TandemError(
                ErrorCode.ABORTED,
                f'sender "{content.sender}" waits for earlier transactions that the client has'
                " dropped; commit those again in their order, or call discard_failed",
                content.sender,
                "stopped_sender",
                is_outcome_known=not content.is_keyed,
            )

    def record_resubmission(self, sender: str) -> None:
        """Records that a dropped transaction has passed `check_turn` and entered its chain."""
        if gap := self._gaps.get(sender):
            gap.first_index += 1
            if gap.first_index == 0:
                del self._gaps[sender]

    def record_drop(self, content: EncodedTransaction) -> GapPosition | None:
        """The drops of the transaction's successors must be recorded already."""
        if not content.keeps_position():
            return None
        gap = self._gaps.setdefault(content.sender, _Gap())
        gap.first_index -= 1
        return GapPosition(gap, gap.first_index)

    def discard_gap(self, sender: str) -> None:
        self._gaps.pop(sender, None)
