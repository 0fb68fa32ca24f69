"""Checks that one key, sent as Idempotency-Key and as --idempotency-key, writes one record.

The key has quotation marks, like an ETag or the output of `jq .id`. With --control, it has none.
"""

from rig import IS_CONTROL, Cluster, run_scenario

KEY = "call-81" if IS_CONTROL else '"call-81"'


def check_record_count():
    cluster = Cluster(1).form_cluster()
    transaction = {"appends": [{"stream": "inbox", "data": "result"}]}
    print(cluster.request_json(0, "POST", "/v1/commit", transaction, {"Idempotency-Key": KEY}))
    result = cluster.run_cli("append", "inbox", "result", "--idempotency-key", KEY)
    assert result.returncode == 0, result.stderr
    print(result.stdout, end="")
    status, records = cluster.request_json(0, "GET", "/v1/read?stream=inbox")
    assert status == 200
    return len(records) != 1, f"the record count for key {KEY} is {len(records)}, expected 1"


run_scenario(check_record_count)
