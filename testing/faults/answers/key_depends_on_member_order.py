"""The repeat of a keyed transaction gets KEY_MISMATCH if its JSON members are in another order.

Both requests are the same JSON value. The first has `cursors` before `appends`, and the repeat has
its members sorted, as `jq -S`, a Go map or json.dumps(sort_keys=True) writes them. --control
repeats the original order.
"""

import json

from rig import IS_CONTROL, Cluster, run_scenario


def create_transaction(key):
    return {
        "idempotency_key": key,
        "cursors": [{"stream": "inbox", "name": "position", "set": 1}],
        "appends": [{"stream": "agent-2", "data": "reply"}],
    }


async def run_test():
    cluster = Cluster(1).form_cluster(4)
    outcomes = {}
    for interface in ("http", "command"):
        original = create_transaction(interface)
        repeat = json.loads(json.dumps(original, sort_keys=not IS_CONTROL))
        assert repeat == original
        if interface == "http":
            results = [cluster.post_commit(0, body)[1] for body in (original, repeat)]
        else:
            results = [
                json.loads(cluster.run_command("commit", stdin=json.dumps(body)).stdout)
                for body in (original, repeat)
            ]
        assert results[0]["status"] == "committed", results[0]
        print(interface, results[1])
        outcomes[interface] = (
            "duplicate"
            if results[1].get("duplicate")
            else f"{results[1]['status']} {results[1].get('error')}"
        )
    return any(
        outcome != "duplicate" for outcome in outcomes.values()
    ), f"the repeats got {outcomes}"


run_scenario(run_test)
