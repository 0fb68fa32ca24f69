#!/usr/bin/env python3
"""A running Python client keeps its first copy of the CA file, so the CA rotation of
docs/operations/security.md cuts it off.

Run from the project's root. Exits 1 while the fault shows, 0 once it is gone, and 2 if it cannot be
staged.
"""

import asyncio
import shutil
import sys

sys.path.insert(0, "clients/python/src")
import blackbox

import tandemlog

blackbox.BASE_PORT = PORT = 5860


async def rotate(cluster):
    old, new = cluster.directory / "old", cluster.directory / "new"
    for directory in (old, new):
        result = cluster.run("tls", "create", "--dir", str(directory), "127.0.0.1", timeout_s=600)
        blackbox.require(result.returncode == 0, result.stderr)
    ca = old / "ca.pem"
    server = (
        "server",
        "--data-dir",
        str(cluster.directory / "data"),
        "--listen",
        cluster.servers,
        "--tls-ca",
        str(ca),
        "--tls-cert",
        str(old / "127.0.0.1.pem"),
        "--tls-key",
        str(old / "127.0.0.1-key.pem"),
    )
    node = cluster.spawn(*server)[0]
    blackbox.require(
        cluster.run("cluster", "init", "--replicas=1", "--tls-ca", str(ca)).returncode == 0,
        "init failed",
    )
    async with tandemlog.connect(cluster.servers, tls=str(ca)) as client:
        await client.commit(tandemlog.Transaction().append("s", "before"))
        ca.write_text(ca.read_text() + (new / "ca.pem").read_text())
        await asyncio.sleep(2)
        for name in ("127.0.0.1.pem", "127.0.0.1-key.pem"):
            shutil.copy(new / name, old / name)
        node.terminate()  # Any reconnect would do.
        await asyncio.to_thread(node.wait, 40)
        cluster.spawn(*server)
        control = await asyncio.to_thread(
            cluster.run, "append", "s", "control", "--tls-ca", str(ca)
        )
        blackbox.require(control.returncode == 0, control.stderr)
        try:
            await client.commit(tandemlog.Transaction().append("s", "after"), timeout=15)
        except tandemlog.TandemError as error:
            return False, f"after the rotation: {error}"
    return True, "the client commits after the rotation"


def check(cluster):
    return asyncio.run(rotate(cluster))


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
