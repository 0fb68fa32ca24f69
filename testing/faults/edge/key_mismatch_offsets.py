"""For KEY_MISMATCH, `original` must be the key's result (docs/reference/commands.md, commit).

The first transaction appends twice to one stream and once to another. --control appends once to
each.
"""

from rig import IS_CONTROL, Cluster, run_scenario


def run():
    cluster = Cluster(1).form_cluster()

    def commit_records(streams, key=None):
        transaction = {
            "appends": [{"stream": stream, "data": "x"} for stream in streams],
            "idempotency_key": key,
        }
        return cluster.request_json(0, "POST", "/v1/commit", transaction)[1][0]

    commit_records(["b"] * 7)
    first_offsets = commit_records(["a", "b"] if IS_CONTROL else ["a", "a", "b"], "call-1")[
        "offsets"
    ]
    original_offsets = commit_records(["a"], "call-1")["original"]["offsets"]
    return (
        first_offsets != original_offsets,
        f"the first result has offsets {first_offsets}; `original` has {original_offsets}",
    )


run_scenario(run)
