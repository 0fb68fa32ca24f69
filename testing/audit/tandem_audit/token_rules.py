"""Checks the section on revocation in docs/operations/security.md."""

from collections.abc import Iterator

from .history import History
from .log_model import LogModel, Violation


def check_revoked_tokens(history: History, model: LogModel) -> Iterator[Violation]:
    for use in history.revoked_token_uses:
        if use.changed_streams:
            yield "token.write", f"{use}"
        if use.later_record_count > 0:
            yield "token.read", f"{use}"
        if use.has_created_token:
            yield "token.admin", f"{use}"
