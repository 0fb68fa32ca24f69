"""A small S3 server in memory, on loopback, whose requests a case can delay or fail."""

import re
import socket
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape

from common import has_records

PAGE_KEY_COUNT = 1000


def decode_chunks(body):
    """Returns the content of a body with the encoding aws-chunked."""
    parts, position = [], 0
    while True:
        end = body.index(b"\r\n", position)
        length = int(body[position:end].split(b";")[0], 16)
        if length == 0:
            return b"".join(parts)
        parts.append(body[end + 2 : end + 2 + length])
        position = end + 4 + length


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def send_body(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def handle_request(self):
        url = urlsplit(self.path)
        key = unquote(url.path).lstrip("/").partition("/")[2]
        objects = self.server.objects
        status = self.server.before_request(self.command, key)
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.before_response(self.command, key)
        if status:
            self.send_body(status, b"<Error><Code>InternalError</Code></Error>")
        elif self.command == "PUT":
            if len(body) == int(self.headers.get("Content-Length", 0)):
                is_chunked = "STREAMING" in self.headers.get("x-amz-content-sha256", "")
                objects[key] = decode_chunks(body) if is_chunked else body
                self.send_body(200)
        elif self.command == "DELETE":
            objects.pop(key, None)
            self.send_body(204)
        elif not key:
            self.send_listing({name: values[0] for name, values in parse_qs(url.query).items()})
        elif (content := objects.get(key)) is None:
            self.send_body(404, b"<Error><Code>NoSuchKey</Code></Error>")
        elif match := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            self.send_body(206, content[int(match[1]) : int(match[2]) + 1])
        else:
            self.send_body(200, content)

    def send_listing(self, query):
        entries = sorted(
            (key, len(content))
            for key, content in list(self.server.objects.items())
            if key.startswith(query.get("prefix", "")) and key > query.get("continuation-token", "")
        )
        page = entries[:PAGE_KEY_COUNT]
        text = "".join(
            f"<Contents><Key>{escape(key)}</Key><Size>{size}</Size></Contents>"
            for key, size in page
        )
        if len(entries) > len(page):
            text += "<IsTruncated>true</IsTruncated>"
            text += f"<NextContinuationToken>{escape(page[-1][0])}</NextContinuationToken>"
        self.send_body(200, f"<ListBucketResult>{text}</ListBucketResult>".encode())

    do_GET = do_PUT = do_DELETE = handle_request  # noqa: N815


class S3Server(ThreadingHTTPServer):
    """Two hooks get each request's method and key, and may block.

    `before_request` runs before the body is read, and returns an HTTP status for a failure or None.
    `before_response` runs after the body is read.
    """

    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, port):
        super().__init__(("127.0.0.1", port), Handler)
        self.endpoint = f"http://127.0.0.1:{port}"
        self.objects = {}
        self.before_request = self.before_response = lambda method, key: None
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_bind(self):
        # A reused connection's buffer could otherwise grow until it holds a whole unread object.
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
        super().server_bind()

    def handle_error(self, request, client_address):
        pass  # A killed node resets its connections.

    def get_record_objects(self):
        return {key: value for key, value in list(self.objects.items()) if has_records(key)}

    def get_archive_options(self):
        return ["--archive-url", "s3://bucket/archive", "--archive-s3-endpoint", self.endpoint]
