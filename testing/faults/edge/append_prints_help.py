"""`tandem append` must exit with 0 only if it has committed (docs/reference/commands.md, exit
codes).

The data starts with -h or -V, and is given without `--`. --control uses data that starts with other
letters after the dash.
"""

from rig import IS_CONTROL, Cluster, run_scenario

TEXTS = (
    ["-done with step 3", "-waiting"]
    if IS_CONTROL
    else ["-has finished step 3", "-Verified the result"]
)


def run():
    cluster = Cluster(1).form_cluster()
    false_success_count = 0
    for index, text in enumerate(TEXTS):
        result = cluster.run_cli("append", f"agent-{index}", text)
        record_count = len(cluster.run_cli("read", f"agent-{index}").stdout.splitlines())
        print(
            f"{text!r}: exit code {result.returncode}, {record_count} records, output "
            f"{(result.stdout or result.stderr)[:40]!r}"
        )
        false_success_count += result.returncode == 0 and record_count == 0
    return (
        false_success_count,
        f"{false_success_count} of {len(TEXTS)} appends exited with 0 and wrote nothing",
    )


run_scenario(run)
