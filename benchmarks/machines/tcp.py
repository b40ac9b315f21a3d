"""Plain TCP between the machines, which shows what the network adds without Clast."""

import random
import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from testbed.load import CHUNK_SIZE

PORT = 6999
RESPONSE = bytes(CHUNK_SIZE)
TIMEOUT_SECONDS = 30
# Requests on one connection wait for each other.
CONNECTIONS_PER_PEER = 2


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


def time_connection(address: str, rate: float, seconds: float) -> list[float]:
    """Request responses as Poisson arrivals, after one that opens the congestion window."""
    latencies: list[float] = []
    buffer = bytearray(len(RESPONSE))
    with (
        socket.create_connection((address, PORT), TIMEOUT_SECONDS) as connection,
        connection.makefile("rb") as stream,
    ):

        def request_response() -> None:
            connection.sendall(b"\0")
            if stream.readinto(buffer) < len(RESPONSE):
                raise ConnectionError(f"{address}:{PORT} closed the connection")

        request_response()
        scheduled_time = time.monotonic()
        end_time = scheduled_time + seconds
        while (scheduled_time := scheduled_time + random.expovariate(rate)) < end_time:
            time.sleep(max(0, scheduled_time - time.monotonic()))
            request_response()
            latencies.append(1e3 * (time.monotonic() - scheduled_time))
    return latencies


def time_responses(peers: list[str], rate: float, seconds: float) -> list[float]:
    """Request `rate` responses a second, and return their ms from schedule to last byte."""
    addresses = peers * CONNECTIONS_PER_PEER
    with ThreadPoolExecutor(len(addresses)) as executor:
        futures = [
            executor.submit(time_connection, address, rate / len(addresses), seconds)
            for address in addresses
        ]
    return [latency for future in futures for latency in future.result()]
