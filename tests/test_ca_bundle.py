"""The command line trusts the servers that the AWS CLI trusts with the same bundle."""

import ssl
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from support.cluster import REPOSITORY_ROOT
from support.raw_http import REQUEST_TIMEOUT_SECONDS


class EmptyListingHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        body = b"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def test_ca_bundle_accepts_a_self_signed_server_certificate(clast_binary, tmp_path):
    """`openssl req -x509` sets CA:TRUE by default."""

    def list_keys(basic_constraints: str) -> subprocess.CompletedProcess:
        options = "req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out certificate.pem"
        options += " -subj /CN=server -addext subjectAltName=IP:127.0.0.1"
        options += f" -addext basicConstraints=critical,{basic_constraints}"
        command = [REPOSITORY_ROOT / ".tools/bin/openssl", *options.split()]
        subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(tmp_path / "certificate.pem", tmp_path / "key.pem")
        with HTTPServer(("127.0.0.1", 0), EmptyListingHandler) as server:
            server.socket = context.wrap_socket(server.socket, server_side=True)
            threading.Thread(target=server.serve_forever).start()
            command = [
                clast_binary,
                "ls",
                "s3://archive",
                "--ca-bundle",
                tmp_path / "certificate.pem",
            ]
            command += ["--endpoint", f"https://127.0.0.1:{server.server_port}"]
            environment = {
                "AWS_ACCESS_KEY_ID": "test",
                "AWS_SECRET_ACCESS_KEY": "test",
                "AWS_EC2_METADATA_DISABLED": "true",
            }
            try:
                return subprocess.run(
                    command,
                    env=environment,
                    capture_output=True,
                    text=True,
                    timeout=REQUEST_TIMEOUT_SECONDS,
                )
            finally:
                server.shutdown()

    result = list_keys("CA:FALSE")
    assert result.returncode == 0, result.stderr
    result = list_keys("CA:TRUE")
    assert result.returncode == 0, result.stderr
