#!/usr/bin/env python3
"""The Java client and the command line try only the first address of a name that has several.

Run from the project's root. Exits 1 while the fault shows, 0 once it is gone, and 2 if it cannot be
staged.
"""

import os
import sys

import blackbox

blackbox.BASE_PORT = PORT = 5840


def check(cluster):
    # The node listens on 127.0.0.1 only, so 127.0.0.2 stands for a node that is down.
    cluster.start()
    hosts = cluster.directory / "hosts"
    os.environ["TANDEM_JAVA_OPTS"] = (
        os.environ.get("TANDEM_JAVA_OPTS", "") + f" -Djdk.net.hosts.file={hosts}"
    )

    def append(*addresses):
        hosts.write_text(
            "127.0.0.1 localhost\n" + "".join(f"{address} nodes.test\n" for address in addresses)
        )
        return cluster.run("append", "s", "x", "--servers", f"nodes.test:{PORT}")

    blackbox.require(
        append("127.0.0.1", "127.0.0.2").returncode == 0,
        "the control, with the live address first, failed",
    )
    result = append("127.0.0.2", "127.0.0.1")
    return result.returncode == 0, f"with the live address second: {result.stderr or result.stdout}"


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
