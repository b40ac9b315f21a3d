"""Plain TCP between the machines, which shows what the network adds without Clast."""

import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

PORT = 6999
# The length of one run of a read.
RESPONSE = bytes(1 << 20)
TIMEOUT_SECONDS = 30


class ResponseHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self) -> None:
        while self.rfile.read(1):
            self.wfile.write(RESPONSE)


class ResponseServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True


@contextmanager
def serve_responses(address: str) -> Iterator[None]:
    """Answer each byte that a client sends with RESPONSE."""
    with ResponseServer((address, PORT), ResponseHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def time_responses(address: str, seconds: float) -> list[float]:
    """Request one response at a time for `seconds`, and return their milliseconds."""
    latencies: list[float] = []
    end_time = time.monotonic() + seconds
    with (
        socket.create_connection((address, PORT), TIMEOUT_SECONDS) as connection,
        connection.makefile("rb") as stream,
    ):
        while (start_time := time.monotonic()) < end_time or not latencies:
            connection.sendall(b"\0")
            if len(stream.read(len(RESPONSE))) < len(RESPONSE):
                raise ConnectionError(f"{address}:{PORT} closed the connection")
            latencies.append(1e3 * (time.monotonic() - start_time))
    return latencies
