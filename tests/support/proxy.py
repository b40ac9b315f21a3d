"""Runs `clast` through a TCP proxy."""

import os
import select
import signal
import socket
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer
from threading import Thread
from urllib.parse import urlsplit

from support.s3 import MIB


@contextmanager
def start_proxied_command(
    cluster, transform: Callable[[bytes], bytes], *arguments, hangup_handler=signal.SIG_DFL
) -> Iterator[subprocess.Popen]:
    """Run `clast` through a proxy that applies `transform` to the bytes of both directions."""
    url = urlsplit(cluster.endpoint)

    class RelayHandler(BaseRequestHandler):
        def handle(self):
            with socket.create_connection((url.hostname, url.port)) as gateway, suppress(OSError):
                peers = {gateway: self.request, self.request: gateway}
                while data := (source := select.select(peers, [], [])[0][0]).recv(MIB):
                    peers[source].sendall(transform(data))

    environment = os.environ | {
        "AWS_ACCESS_KEY_ID": cluster.description["access_key"],
        "AWS_SECRET_ACCESS_KEY": cluster.description["secret_key"],
    }
    with ThreadingTCPServer(("127.0.0.1", 0), RelayHandler) as server:
        server.daemon_threads = True
        Thread(target=server.serve_forever, daemon=True).start()
        endpoint = f"http://127.0.0.1:{server.server_address[1]}"
        with subprocess.Popen(
            [cluster.binary, *arguments, "--endpoint", endpoint],
            env=environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            preexec_fn=lambda: signal.signal(signal.SIGHUP, hangup_handler),
        ) as process:
            try:
                yield process
            finally:
                process.kill()
                server.shutdown()
