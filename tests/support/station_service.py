"""A local fdsnws-station service with two stations of three channels each."""

import io
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from obspy import UTCDateTime
from obspy.core.inventory import Channel, Inventory, Network, Station

NETWORK = "MD"
STATIONS = ["EAST", "WEST"]
CHANNELS = ["HHE", "HHN", "HHZ"]
PARAMETERS = (
    "starttime endtime network station location channel level "
    "minlatitude maxlatitude minlongitude maxlongitude"
)


def build_wadl() -> bytes:
    parameters = "".join(f'<param name="{name}" style="query"/>' for name in PARAMETERS.split())
    return (
        '<application xmlns="http://wadl.dev.java.net/2009/02">'
        '<resources base="/fdsnws/station/1/"><resource path="query">'
        f'<method name="GET" id="query"><request>{parameters}</request></method>'
        "</resource></resources></application>"
    ).encode()


def build_station_xml(station_codes: list[str]) -> bytes:
    start = UTCDateTime("2020-01-01")
    channels = [Channel(code, "", 0, 0, 0, 0, start_date=start) for code in CHANNELS]
    stations = [
        Station(code, 0, STATIONS.index(code), 0, channels, start_date=start)
        for code in station_codes
    ]
    output = io.BytesIO()
    Inventory([Network(NETWORK, stations)]).write(output, format="STATIONXML")
    return output.getvalue()


class StationHandler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_xml(build_wadl() if self.path.endswith(".wadl") else build_station_xml(STATIONS))

    def do_POST(self) -> None:
        words = self.rfile.read(int(self.headers["Content-Length"])).decode().split()
        self.send_xml(build_station_xml([code for code in STATIONS if code in words]))

    def send_xml(self, body: bytes) -> None:
        is_valid = (
            self.path.startswith("/fdsnws/station/1/") and "Authorization" not in self.headers
        )
        self.send_response(200 if is_valid else 400)
        self.send_header("Content-Type", "application/xml")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@contextmanager
def start_station_service() -> Iterator[str]:
    """Yield the base URL of the service."""
    with ThreadingHTTPServer(("127.0.0.1", 0), StationHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
