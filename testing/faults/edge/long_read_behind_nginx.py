"""A read of 24 GB of JSON must start within nginx's default timeout of 60 s."""

import base64
import json
import subprocess

from rig import BASE_PORT, Cluster, run_scenario, wait_until

PROXY_URL = f"http://127.0.0.1:{BASE_PORT + 10}"


def run():
    cluster = Cluster(1).form_cluster()
    append = {"stream": "log", "data_base64": base64.b64encode(bytes(4_000_000)).decode()}
    for _ in range(10):
        lines = (json.dumps({"appends": [append]}) + "\n") * 100
        assert cluster.run_cli("commit", stdin=lines).returncode == 0
    path = cluster.root / "nginx.conf"
    path.write_text(
        f"daemon off; master_process off; pid {path}.pid; events {{}} http {{ access_log off; "
        + "".join(
            f"{kind}_temp_path {path}.{kind};"
            for kind in ("proxy", "client_body", "fastcgi", "uwsgi", "scgi")
        )
        + f"server {{ listen {PROXY_URL[7:]}; location / "
        f"{{ proxy_pass http://127.0.0.1:{cluster.get_http_port(0)}; }} }} }}"
    )
    cluster.other_processes.append(subprocess.Popen(["nginx", "-e", f"{path}.log", "-c", path]))
    command = ["curl", "-s", "-o", "/dev/null"]
    assert wait_until(lambda: subprocess.run([*command, PROXY_URL]).returncode == 0, 10)
    command += ["--max-time", "70", "-w", "%{http_code} after %{time_starttransfer} s"]
    result = subprocess.run([*command, f"{PROXY_URL}/v1/read?stream=log"], capture_output=True)
    return not result.stdout.startswith(b"200"), result.stdout.decode()


run_scenario(run)
