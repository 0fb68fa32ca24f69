"""An approved stop of a relay must not stall commits while another relay is available.

Of seven nodes, three have `no-relay`, and the link between two others drops all packets. The two
remaining nodes are stopped in turn, with the approval of `safe-to-stop`. --control lets all relay.
"""

import itertools
import signal
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import netrig

GATEWAY, CUT_PEER, RELAY_NODES, NO_RELAY_NODES = 1, 2, [0, 3], [4, 5, 6]
CALLER_COUNT, STOP_COUNT, MAX_WAIT_SECONDS = 8, 12, 5
key_numbers = itertools.count()


def measure_longest_wait(cluster, seconds):
    deadline, longest_seconds = time.monotonic() + seconds, 0
    while (start := time.monotonic()) < deadline:
        number = next(key_numbers)
        appends = [{"stream": f"{side}-{number}", "data": "x"} for side in ("sender", "receiver")]
        body = {"idempotency_key": str(number), "appends": appends}
        assert cluster.call(GATEWAY, "/v1/commit?timeout_ms=40000", body, 45)[0] == 200
        longest_seconds = max(longest_seconds, time.monotonic() - start)
        time.sleep(0.05)
    return round(longest_seconds, 1)


def stop_relays(cluster):
    cluster.form("--partitions", "21")
    cluster.set_rules(GATEWAY, [(CUT_PEER, "drop")])
    cluster.set_rules(CUT_PEER, [(GATEWAY, "drop")])
    measure_longest_wait(cluster, 8)
    waits = []
    for node in itertools.islice(itertools.cycle(RELAY_NODES), STOP_COUNT):
        arguments = ("node", "safe-to-stop", cluster.get_addresses([node]))
        assert netrig.wait_until(lambda a=arguments: cluster.run_cli(*a).returncode == 0, 60)
        with ThreadPoolExecutor(CALLER_COUNT) as executor:
            calls = [executor.submit(measure_longest_wait, cluster, 4) for _ in range(CALLER_COUNT)]
            cluster.kill(node, signal.SIGTERM)
            waits.append(max(call.result() for call in calls))
        if waits[-1] >= MAX_WAIT_SECONDS:
            break
        cluster.start(node)
        time.sleep(4)
    return waits


def main():
    netrig.enter_namespace()
    cluster = netrig.Cluster(7, java_options="-XX:MaxRAM=400m -XX:TieredStopAtLevel=1")
    if "--control" not in sys.argv:
        cluster.node_options = {node: ["--no-relay"] for node in NO_RELAY_NODES}
    try:
        waits = stop_relays(cluster)
        exit_code = int(max(waits) >= MAX_WAIT_SECONDS)
        verdict = f"{'BUG' if exit_code else 'OK'}: the longest commit of each stop took {waits} s"
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"NOT STAGED: {error!r}"
    finally:
        cluster.close()
    print(verdict)
    sys.exit(exit_code)


main()
