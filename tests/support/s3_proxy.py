"""An HTTP proxy that makes MinIO behave like a store with other guarantees."""

import contextlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tests.support.cluster import fetch_response


def create_public_bucket(minio):
    """Returns a bucket that accepts unsigned requests, so that the proxy may change them."""
    bucket = minio.create_bucket()
    statement = {
        "Effect": "Allow",
        "Principal": "*",
        "Action": "s3:*",
        "Resource": [f"arn:aws:s3:::{bucket}", f"arn:aws:s3:::{bucket}/*"],
    }
    policy = json.dumps({"Version": "2012-10-17", "Statement": [statement]})
    minio.make_client().put_bucket_policy(Bucket=bucket, Policy=policy)
    return bucket


class ForwardingHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def forward_request(self):
        self.body = self.rfile.read(int(self.headers.get("content-length", 0)))
        if refusal := self.server.modify_request(self):
            status, code = refusal
            body = f"<Error><Code>{code}</Code><Message>refused</Message></Error>".encode()
            headers = [("content-length", len(body))]
        else:
            del self.headers["authorization"]
            response = fetch_response(
                self.server.upstream, self.command, self.path, dict(self.headers), self.body
            )
            status, body = response.status, response.body
            headers = [item for item in response.getheaders() if item[0] != "Transfer-Encoding"]
            if response.chunked:
                headers.append(("content-length", len(body)))
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request  # noqa: N815


class ProxyServer(ThreadingHTTPServer):
    request_queue_size = 1024


@contextlib.contextmanager
def serve_in_background(server):
    """Yields the address of a `socketserver` server, and then closes it."""
    with server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield "{}:{}".format(*server.server_address)
        finally:
            server.shutdown()


@contextlib.contextmanager
def run_s3_proxy(minio, modify_request, handler_class=ForwardingHandler):
    """Yields the environment of a client that uses the proxy.

    `modify_request(request)` may change `request.headers`, `request.path` and `request.body`, or
    return a status and an S3 error code to refuse the request.
    """
    server = ProxyServer(("127.0.0.1", 0), handler_class)
    server.upstream = minio.address
    server.modify_request = modify_request
    with serve_in_background(server) as address:
        yield minio.environment | {"AWS_ENDPOINT_URL": f"http://{address}"}
