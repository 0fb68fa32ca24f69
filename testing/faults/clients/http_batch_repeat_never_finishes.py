"""Repeats of an HTTP batch under a rate quota must finish, so duplicates must not use it up.

One sender posts 1,000 keyed lines under a quota of 100 records a second, with a timeout of 3 s. It
sends the same request again after retryable errors, as the guide says. Eight requests have more
than twice the time that the quota needs. --control repeats only the lines that are not committed.
--default-timeout uses 10,000 lines and the default timeout of 30 s, with the same quota.
"""

import sys
from collections import Counter

sys.path.insert(0, "testing/faults/rigs")
from servers import IS_CONTROL, Servers, log_step, run_scenario

LINE_COUNT, TIMEOUT_SECONDS = (10_000, 30) if "--default-timeout" in sys.argv else (1000, 3)
RECORD_RATE = 100
MAX_REQUEST_COUNT = 8


def run_case():
    servers = Servers()
    servers.form_cluster(range(3))
    arguments = ["quota", "set", "--prefix", "tenant/", "--record-rate", str(RECORD_RATE)]
    assert servers.show_command([0], *arguments).returncode == 0
    lines = [
        {"appends": [{"stream": "tenant/a", "data": str(index)}], "idempotency_key": f"k{index}"}
        for index in range(LINE_COUNT)
    ]
    stored_counts = []
    while len(stored_counts) < MAX_REQUEST_COUNT:
        results = servers.commit_transactions(0, lines, TIMEOUT_SECONDS)
        errors = [result for result in results if result["status"] != "committed"]
        assert all(error.get("retryable") for error in errors), errors[0]
        [state] = servers.call_http(0, "GET", "/v1/stat?stream=tenant/a")[1]
        stored_counts.append(state["next_offset"])
        duplicate_count = sum(result.get("duplicate", False) for result in results)
        error_counts = dict(Counter(error["error"] for error in errors))
        log_step(f"{duplicate_count} duplicates, {error_counts}, {stored_counts[-1]} stored")
        if not errors:
            break
        if IS_CONTROL:
            lines = lines[results.index(errors[0]) :]
    return bool(errors), (
        f"request {len(stored_counts)} had {len(errors)} errors; after each request, the stream "
        f"had {stored_counts} of {LINE_COUNT} records"
    )


run_scenario(run_case)
