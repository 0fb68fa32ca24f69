"""The JSON formats of docs/reference/commands.md, which the command line and HTTP share."""

import json
import time
from typing import Any

from .history import COMMITTED, DUPLICATE, FAILED, UNKNOWN, History, Submission


def encode_transaction(submission: Submission) -> bytes:
    records = submission.list_records()
    appends = [{"stream": stream, "data": data.decode()} for stream, data in records]
    return json.dumps({"appends": appends, "idempotency_key": submission.key or None}).encode()


def check_retry_advice(history: History, result: dict[str, Any], has_key: bool) -> None:
    """A retryable commit has not had its key checked, or else must have written nothing."""
    expected_status = UNKNOWN if has_key else FAILED
    if result.get("retryable") and result["status"] != expected_status:
        history.failures.append(
            f"expected status {expected_status} for a retryable commit: {result}"
        )


def record_result(history: History, submission: Submission, result: dict[str, Any]) -> None:
    check_retry_advice(history, result, bool(submission.key))
    submission.result_time = time.monotonic()
    submission.status, submission.error = result["status"], result.get("error", "")
    if submission.status == COMMITTED:
        submission.status = DUPLICATE if result["duplicate"] else COMMITTED
        submission.timestamp = int(result["timestamp"])
        submission.offsets = result["offsets"]


def record_delivery(history: History, follow_id: int, record: dict[str, Any]) -> None:
    fields = (record["offset"], int(record["timestamp"]), record["transaction"], record["sender"])
    history.add_delivery(follow_id, time.monotonic(), fields, record.get("data", "").encode())
