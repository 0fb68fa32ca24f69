"""One bit that changes in one upload must not destroy a record that has three intact copies.

The S3 server uses TLS, and flips one bit of the first upload after decrypting it, as a faulty load
balancer would. Like Amazon's, it verifies every digest that a request has, and returns the MD5 of
what it has stored as the ETag. With --backup, the upload belongs to the first of three backups, and
the last of them must be intact. --control flips no bit.
"""

import hashlib
import os
import ssl
import subprocess
import sys
import time

from outside_rig import (
    IS_CONTROL,
    ROOT,
    Cluster,
    create_appends,
    log_step,
    read_stream,
    run_scenario,
    run_tandem,
    wait_until,
)

import s3_server  # isort: skip

RECORDS = [f"tool-result-{index}" for index in range(10)]
DIGEST_HEADERS = ("content-md5", "x-amz-content-sha256", "x-amz-trailer", "x-amz-checksum-")
JDK = subprocess.check_output(
    ["bash", "-c", 'source bin/find-jdk.sh; printf %s "$JAVA_HOME"'], text=True
)


class VerifyingHandler(s3_server.Handler):
    def do_PUT(self):  # noqa: N802
        body = self.rfile.read(int(self.headers["Content-Length"]))
        payload_hash = self.headers.get("x-amz-content-sha256", "")
        sent = s3_server.decode_chunks(body) if "STREAMING" in payload_hash else body
        digests = {
            name.lower(): value
            for name, value in self.headers.items()
            if name.lower().startswith(DIGEST_HEADERS)
        }
        received = bytearray(sent)
        if (index := received.find(RECORDS[3].encode())) >= 0:
            received[index] ^= not self.server.upload_digests and not IS_CONTROL
            self.server.upload_digests.append(digests)
        has_digest = digests not in ({}, {"x-amz-content-sha256": "UNSIGNED-PAYLOAD"})
        if has_digest and received != sent:
            self.send_body(400, b"<Error><Code>BadDigest</Code></Error>")
            return
        self.server.objects[self.path.partition("?")[0].split("/", 2)[2]] = bytes(received)
        self.send_response(200)
        self.send_header("ETag", f'"{hashlib.md5(received).hexdigest()}"')
        self.send_header("Content-Length", "0")
        self.end_headers()


def start_store():
    """Returns the server, and the JVM options with which a node trusts it."""
    assert (
        run_tandem("tls", "create", "--dir", ROOT, "store,127.0.0.1", timeout=280).returncode == 0
    )
    trust_store = ROOT / "trust.p12"
    subprocess.run(
        [
            f"{JDK}/bin/keytool",
            "-importcert",
            "-noprompt",
            "-file",
            ROOT / "ca.pem",
            "-keystore",
            trust_store,
            "-storepass",
            "test-password",
        ],
        check=True,
        capture_output=True,
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(ROOT / "store.pem", ROOT / "store-key.pem")

    class TlsServer(s3_server.S3Server):
        def finish_request(self, request, client_address):
            with context.wrap_socket(request, server_side=True) as connection:
                VerifyingHandler(connection, client_address, self)

    store = TlsServer(13900)
    store.endpoint, store.upload_digests = store.endpoint.replace("http:", "https:"), []
    return (
        store,
        f"-Djavax.net.ssl.trustStore={trust_store}"
        f" -Djavax.net.ssl.trustStorePassword=test-password",
    )


def check_records_survive():
    store, trust_options = start_store()
    cluster = Cluster(
        "cluster",
        12000,
        options=store.get_archive_options(),
        java_options=f"-XX:MaxRAM=1g {trust_options}",
    ).form_cluster(3)
    cluster.commit_transactions([create_appends(["agent-1"], data)[0] for data in RECORDS])
    assert read_stream(cluster, "agent-1") == (RECORDS, None)
    if "--backup" in sys.argv:
        os.environ["TANDEM_JAVA_OPTS"] = trust_options
        target = ["s3://bucket/backup", "--s3-endpoint", store.endpoint]
        for _ in range(3):
            cluster.check_command("backup", "create", *target)
        log_step("digests of each upload:", store.upload_digests)
        result = cluster.run_command("backup", "verify", *target)
        return (
            result.returncode,
            f"verify of backup 3 exited with {result.returncode}: {result.stdout[-200:]!r}",
        )
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    assert wait_until(lambda: store.upload_digests, 90), "no upload has arrived"
    wait_until(lambda: cluster.get_counter("archive.object_indexed") >= 3, 60)
    time.sleep(2)
    log_step("digests of each upload:", store.upload_digests)
    log_step("replicas that gave up their records:", cluster.get_counter("archive.object_indexed"))
    records, error = read_stream(cluster, "agent-1")
    log_step("status:", cluster.get_status()["summary"][:160])
    return (
        records != RECORDS,
        f"the read returned {len(records)} of {len(RECORDS)} records; error: {error}",
    )


run_scenario(check_records_survive)
