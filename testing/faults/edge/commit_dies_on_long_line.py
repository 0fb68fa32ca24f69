"""`tandem commit` must fail only the bad line, and go on with the others
(docs/reference/commands.md,
commit).

The command runs as on a machine with 1 GB. Line 2,001 of 4,001 has a record of 50 MB. --control
makes that record 5 MB.
"""

import json

from rig import IS_CONTROL, Cluster, run_scenario

LINE_COUNT = 2000


def run():
    cluster = Cluster(1).form_cluster()
    small_line, long_line = (
        json.dumps({"appends": [{"stream": "results", "data": "x" * size}]}) + "\n"
        for size in (100, 5_000_000 if IS_CONTROL else 50_000_000)
    )
    (cluster.root / "input").write_text(
        small_line * LINE_COUNT + long_line + small_line * LINE_COUNT
    )
    cluster.client_environment["TANDEM_JAVA_OPTS"] = "-XX:MaxRAM=1g"
    result = cluster.run_cli("commit", str(cluster.root / "input"))
    stored_count = cluster.request_json(0, "GET", "/v1/stat?stream=results")[1][0]["next_offset"]
    result_count = result.stdout.count("\n")
    print(result.stderr.strip())
    return (
        (result.returncode, result_count) != (1, 2 * LINE_COUNT + 1),
        f"exit code {result.returncode}, {result_count} results for {2 * LINE_COUNT + 1} "
        f"lines, {stored_count} records stored",
    )


run_scenario(run)
