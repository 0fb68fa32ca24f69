#!/usr/bin/env python3
"""A restarting node answers a resumed event stream with 503. An EventSource treats any status but
200 as final.

Run from the project's root. Exits 1 while the fault shows, 0 once it is gone, and 2 if it cannot be
staged.
"""

import http.client
import signal
import sys
import threading
import time

import blackbox

blackbox.BASE_PORT = PORT = 5900


def resume_events():
    """Makes the request of a reconnecting EventSource. Returns None for a network error, which it
    would retry.
    """
    connection = http.client.HTTPConnection("127.0.0.1", PORT + 1000, timeout=20)
    try:
        connection.request(
            "GET",
            "/v1/follow?stream=s",
            headers={"Accept": "text/event-stream", "Last-Event-ID": "0"},
        )
        response = connection.getresponse()
        return response.status, "" if response.status == 200 else response.read().decode()
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def check(cluster):
    cluster.start()
    cluster.run("append", "s", "first")
    cluster.wait_until_healthy()
    blackbox.require(resume_events() == (200, ""), "the control request failed")
    cluster.signal_node(0, signal.SIGTERM)
    blackbox.wait_until(lambda: resume_events() is None, 40, "the node did not stop")
    time.sleep(5)
    restart = threading.Thread(target=cluster.start)
    restart.start()
    refusals, deadline = [], time.time() + 60
    while (answer := resume_events()) != (200, "") or restart.is_alive():
        blackbox.require(time.time() < deadline, "the node did not come back")
        if answer and answer[0] != 200:
            refusals.append((time.time(), answer))
        time.sleep(0.02)
    if refusals:
        return (
            False,
            f"for {refusals[-1][0] - refusals[0][0]:.1f} s a reconnecting EventSource would "
            f"close for good: {refusals[0][1]}",
        )
    return True, "every reconnect got 200 or a network error"


if __name__ == "__main__":
    cluster = blackbox.Cluster(3)
    try:
        is_fine, detail = check(cluster)
        code, verdict = (0, "PASS") if is_fine else (1, "FAIL")
    except blackbox.ViolationError as error:
        code, verdict, detail = 2, "NOT STAGED", str(error)
    finally:
        cluster.close()
    print(f"{verdict}: {' '.join(detail.split())}")
    sys.exit(code)
