"""KEY_MISMATCH must have all offsets if the refused transaction has the original's append count.

The original has 300 appends to one stream, and the refused transaction one append to each of 300
streams. With --control, the refused transaction has two appends to each of 150 streams.
"""

from rig import IS_CONTROL, Cluster, run_scenario

APPEND_COUNT = 300


def commit_appends(cluster, stream_count):
    appends = [{"stream": f"s{index % stream_count}", "data": "x"} for index in range(APPEND_COUNT)]
    body = {"idempotency_key": "batch", "appends": appends}
    return cluster.request_json(0, "POST", "/v1/commit", body)[1][0]


def check_original_offsets():
    cluster = Cluster(1).form_cluster()
    expected = commit_appends(cluster, 1)["offsets"]
    actual = commit_appends(cluster, 150 if IS_CONTROL else 300)["original"]["offsets"]
    return actual != expected, f"KEY_MISMATCH has {len(actual)} of {len(expected)} offsets"


run_scenario(check_original_offsets)
