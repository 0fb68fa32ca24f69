"""Checks that retention enforces only listed rules, and keeps the rules that it has accepted."""

from collections.abc import Iterator

from .history import History
from .log_model import LogModel, Violation


def check_retention(history: History, model: LogModel) -> Iterator[Violation]:
    listed_prefixes = set()
    for sample in history.retention_samples:
        if sample.is_listed:
            listed_prefixes.add(sample.prefix)
            continue
        if sample.trimmed_count > 0:
            yield "retention.unlisted", f"{sample}"
        if sample.is_acknowledged or sample.prefix in listed_prefixes:
            yield "retention.lost_rule", f"{sample}"
