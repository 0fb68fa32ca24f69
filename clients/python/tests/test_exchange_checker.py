"""The benchmark's checker detects each kind of wrong history."""

from types import SimpleNamespace

import pytest

from exchange_checker import ExchangeChecker
from tandemlog import CommitResult, StreamState


@pytest.mark.parametrize(
    "fault", [None, "loss", "duplicate", "corruption", "reordering", "wrong_acknowledgement"]
)
def test_reports_a_violation_for_each_fault(fault):
    checker = ExchangeChecker(["a", "b"], seed=1)
    exchanges = [checker.create_exchange("a", "b") for _ in range(2)]
    records = []
    for offset, index in enumerate([1, 0] if fault == "reordering" else [0, 1]):
        timestamp = 9 if fault == "wrong_acknowledgement" else offset
        checker.on_acknowledged(index, CommitResult(timestamp, [offset, offset], False))
        for stream, part in exchanges[index]._parts.items():
            fields = {"offset": offset, "timestamp": offset, "data": part.records[0][1]}
            records.append(SimpleNamespace(stream=stream, sender="a", **fields))
    if fault == "loss":
        records.pop()
    elif fault == "duplicate":
        records.append(records[-1])
    elif fault == "corruption":
        records[0].data += b"x"
    for record in records:
        checker.on_delivered(record)
    checker.check_history(dict.fromkeys("ab", StreamState(0, 2, False, {})), stored_count=4)
    assert bool(checker.violations) == (fault is not None)
