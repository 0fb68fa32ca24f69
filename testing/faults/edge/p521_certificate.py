"""A node must either use a renewed EC certificate or keep the previous one
(docs/operations/security.md, Certificates
and Rotation).

The certificate of three running nodes is replaced by one of the same CA with a P-521 key, and one
node restarts. --control uses a P-384 key. Needs openssl.
"""

import signal
import subprocess
import time

from rig import IS_CONTROL, Cluster, run_scenario, wait_until


def run():
    cluster = Cluster(is_secure=True).form_cluster()
    directory = cluster.root / "tls"
    (directory / "extensions").write_text(
        "subjectAltName=IP:127.0.0.1\nextendedKeyUsage=serverAuth,clientAuth\n"
    )
    subprocess.run(
        f"openssl genpkey -algorithm EC -pkeyopt "
        f"ec_paramgen_curve:{'P-384' if IS_CONTROL else 'P-521'} -out key"
        " && openssl req -new -key key -subj /CN=node -out request"
        " && openssl x509 -req -in request -CA ca.pem -CAkey ca-key.pem -days 30 -extfile "
        "extensions -out certificate"
        " && mv key 127.0.0.1-key.pem && mv certificate 127.0.0.1.pem",
        shell=True,
        cwd=directory,
        check=True,
        capture_output=True,
    )
    time.sleep(3)
    print(*(line for line in cluster.read_log(0).splitlines() if "TlsContexts" in line), sep="\n")
    result = cluster.run_cli("append", "agent-1", "hello", "--timeout", "10s")
    print(f"append: exit code {result.returncode} {result.stderr.strip()}")
    cluster.send_signal(2, signal.SIGTERM)
    cluster.start_nodes(2)
    wait_until(
        lambda: (
            cluster.processes[2].poll() is not None
            or cluster.send_request(2, "GET", "/ready")[0] == 200
        ),
        25,
    )
    status = cluster.send_request(2, "GET", "/ready")[0]
    return (
        result.returncode != 0 or status == 503,
        f"append exited with {result.returncode}; /ready of the restarted node is {status}",
    )


run_scenario(run)
