#!/usr/bin/env python3
"""Server-sent events do not pass an nginx that has only a proxy_pass line. Needs nginx in PATH.

Run from the project's root. Exits 1 while the fault shows, 0 once it is gone, and 2 if it cannot be
staged.
"""

import http.client
import shutil
import subprocess
import sys
import time

import blackbox

blackbox.BASE_PORT = PORT = 5880


def receives_record(port):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
    connection.request("GET", "/v1/follow?stream=s")
    try:
        return any(line.startswith(b"event: record") for line in connection.getresponse())
    except TimeoutError:
        return False


def check(cluster):
    blackbox.require(shutil.which("nginx"), "nginx is not in PATH")
    cluster.start()
    paths = "".join(
        f"{kind}_temp_path {kind}; "
        for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (cluster.directory / "nginx.conf").write_text(
        "daemon off; master_process off; pid nginx.pid; error_log stderr; events {} http { "
        "access_log off; " + paths + f"server "
        f"{{ listen 127.0.0.1:{PORT + 1}; location / {{ proxy_pass http://127.0.0.1:{PORT + 1000}; }} }} "  # noqa: E501
        f"}}"
    )
    nginx = subprocess.Popen(
        ["nginx", "-e", "stderr", "-p", str(cluster.directory), "-c", "nginx.conf"],
        start_new_session=True,
    )
    cluster.children.append(nginx)
    cluster.run("append", "s", "hello")
    time.sleep(1)
    blackbox.require(
        nginx.poll() is None and receives_record(PORT + 1000),
        "nginx exited, or the direct follow failed",
    )
    if receives_record(PORT + 1):
        return True, "the record arrives through nginx"
    return False, "the record arrives directly, but not within 20 s through nginx"


if __name__ == "__main__":
    cluster = blackbox.Cluster(1)
    try:
        is_fine, detail = check(cluster)
        code, verdict = (0, "PASS") if is_fine else (1, "FAIL")
    except blackbox.ViolationError as error:
        code, verdict, detail = 2, "NOT STAGED", str(error)
    finally:
        cluster.close()
    print(f"{verdict}: {' '.join(detail.split())}")
    sys.exit(code)
