"""A node must find its credentials "as the AWS SDK does", which includes a web identity.

The node has the variables that EKS sets for a service account's role, and a token service on
loopback. With --control, it has static credentials.
"""

import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from outside_rig import (
    IS_CONTROL,
    ROOT,
    Cluster,
    create_appends,
    log_step,
    run_scenario,
    wait_until,
)
from s3_server import S3Server

RESPONSE = b"""<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
<AccessKeyId>test-access-key</AccessKeyId><SecretAccessKey>test-secret-key</SecretAccessKey>
<SessionToken>test-token</SessionToken><Expiration>2099-01-01T00:00:00Z</Expiration>
</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"""
TOKEN_REQUESTS = []


class TokenHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        TOKEN_REQUESTS.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200)
        self.send_header("Content-Length", str(len(RESPONSE)))
        self.end_headers()
        self.wfile.write(RESPONSE)


def check_archiving():
    store = S3Server(13900)
    token_service = ThreadingHTTPServer(("127.0.0.1", 13901), TokenHandler)
    threading.Thread(target=token_service.serve_forever, daemon=True).start()
    if not IS_CONTROL:
        (ROOT / "token").write_text("test-web-identity")
        del os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
        os.environ.update(
            AWS_WEB_IDENTITY_TOKEN_FILE=str(ROOT / "token"),
            AWS_ROLE_ARN="arn:aws:iam::111122223333:role/test-role",
            AWS_ENDPOINT_URL_STS="http://127.0.0.1:13901",
        )
    cluster = Cluster("cluster", 12000, size=1, options=store.get_archive_options()).form_cluster(1)
    cluster.commit_transactions(create_appends(["agent-1"]))
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    wait_until(lambda: store.get_record_objects(), 50)
    log_step(
        [
            line[line.find("WebIdentity") :][-900:]
            for line in cluster.read_log(0).splitlines()
            if "sts" in line
        ][:1]
    )
    count = len(store.get_record_objects())
    return not count, f"{count} objects were uploaded, after {len(TOKEN_REQUESTS)} token requests"


run_scenario(check_archiving)
