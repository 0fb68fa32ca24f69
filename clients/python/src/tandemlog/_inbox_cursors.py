"""A consumer group's cursors on one inbox. See docs/internals/consumer-groups.md."""

from typing import NamedTuple

from .transaction import Transaction
from .values import StreamState


class CursorNames(NamedTuple):
    position: str
    owner: str
    failures: str
    takeovers: str
    suspect_attempts: str
    isolated_attempts: str
    counted_end_offset: str


def list_cursor_names(group: str) -> CursorNames:
    suffixes = "owner", "failures", "takeovers", "suspect-attempts", "isolated-attempts", "counted"
    return CursorNames(group, *(f"{group}/{suffix}" for suffix in suffixes))


class InboxCursors(NamedTuple):
    position: int
    owner: int
    failures: int = 0
    # Only hosts of release 0.3.0 raise it.
    takeovers: int = 0
    suspect_attempts: int = 0
    isolated_attempts: int = 0
    # The offset after the input to which the counts belong, or 0 without counts.
    counted_end_offset: int = 0

    @staticmethod
    def read_state(names: CursorNames, state: StreamState) -> "InboxCursors":
        return InboxCursors(*(state.cursors.get(name, 0) for name in names))

    def get_counts_at(self, offset: int) -> "InboxCursors":
        """Returns these cursors if their counts belong to the input at `offset`, and else none."""
        return self if self.counted_end_offset == offset + 1 else InboxCursors(offset, self.owner)

    def with_counts(
        self, failures: int, suspect_attempts: int = 0, isolated_attempts: int = 0
    ) -> "InboxCursors":
        end_offset = self.position + 1 if failures or suspect_attempts else 0
        return InboxCursors(
            self.position, self.owner, failures, 0, suspect_attempts, isolated_attempts, end_offset
        )

    def create_change(self, names: CursorNames, inbox: str, changed: "InboxCursors") -> Transaction:
        """Returns a transaction that expects this position and owner, and stores `changed`."""
        transaction = Transaction(sender=inbox, ordered=False)
        transaction.expect_cursor(inbox, names.position, self.position)
        transaction.expect_cursor(inbox, names.owner, self.owner)
        for name, old_value, new_value in zip(names, self, changed, strict=True):
            if new_value == old_value:
                continue
            if new_value == 0 and name in names[-3:]:
                transaction.remove_cursor(inbox, name)
            else:
                transaction.set_cursor(inbox, name, new_value)
        return transaction


def create_release(names: CursorNames, inbox: str, host_id: int) -> Transaction:
    """Returns a transaction that gives up `inbox`, whose input has not killed this host."""
    release = Transaction(sender=inbox, ordered=False).expect_cursor(inbox, names.owner, host_id)
    release.set_cursor(inbox, names.owner, 0).remove_cursor(inbox, names.suspect_attempts)
    return release.remove_cursor(inbox, names.isolated_attempts)
