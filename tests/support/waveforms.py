"""Generates miniSEED with libmseed, and queries the FDSN services of a cluster."""

import json
import subprocess

import numpy as np
import requests
from obspy import UTCDateTime
from obspy.clients.fdsn import Client
from pymseed import DataEncoding, MS3Record, nslc2sourceid
from requests.auth import HTTPDigestAuth

from support.cluster import COMMAND_TIMEOUT_SECONDS, Cluster

MIDNIGHT = UTCDateTime("2024-03-01")
ALL_TIMES = {"start": "1900-01-01", "end": "2599-12-31"}
SAMPLE_TYPES = {"int32": "i", "float32": "f", "float64": "d"}


def generate_samples(count: int, seed: int = 0, bit_count: int = 12) -> np.ndarray:
    limit = 1 << (bit_count - 1)
    return np.random.default_rng(seed).integers(-limit, limit, count, dtype=np.int32)


def pack_records(codes: str, start: UTCDateTime, samples: np.ndarray, **fields) -> list[bytes]:
    """Return the records of the channel `codes`. `fields` are attributes of `MS3Record`."""
    record = MS3Record()
    record.sourceid = nslc2sourceid(*codes.split("."))
    record.starttime = start.ns
    defaults = {
        "formatversion": 2,
        "reclen": 512,
        "encoding": DataEncoding.STEIM2,
        "samprate": 100,
        "pubversion": 2,
    }
    for name, value in (defaults | fields).items():
        setattr(record, name, value)
    return list(record.generate(samples, SAMPLE_TYPES[samples.dtype.name]))


def list_fixture_extents(cluster: Cluster) -> dict[str, str]:
    """Return the first time of each network of a format fixture, from the availability trees."""
    cluster.wait_for_availability_trees()
    url = f"{cluster.endpoint}/fdsnws/buckets/archive/fdsnws/availability/1/extentauth"
    auth = HTTPDigestAuth(cluster.description["access_key"], cluster.description["secret_key"])
    response = requests.get(url, auth=auth, timeout=COMMAND_TIMEOUT_SECONDS)
    assert response.status_code == 200, response.text
    return {line.split()[0]: line.split()[6] for line in response.text.splitlines()[1:]}


class Archive:
    """A bucket, and a network code that no other test uses."""

    def __init__(self, cluster: Cluster, network: str, bucket: str | None = None):
        """A named `bucket` is queried at its own base URL. The default one is marked instead."""
        description = cluster.description
        self.cluster = cluster
        self.network = network
        self.bucket = bucket or f"network-{network.lower()}"
        self.s3_client = cluster.create_client(0)
        self.s3_client.create_bucket(Bucket=self.bucket)
        # Queries go to the gateway that did not receive the upload.
        self.endpoint = description["gateways"][1]["endpoint"]
        self.credentials = (description["access_key"], description["secret_key"])
        if bucket:
            self.endpoint += f"/fdsnws/buckets/{bucket}"
        else:
            cluster.get_report("bucket", "waveforms", self.bucket, "on")

    def store_file(self, key: str, records: list[bytes]) -> None:
        self.s3_client.put_object(Bucket=self.bucket, Key=key, Body=b"".join(records))

    def pack_records(self, offset: float, samples: np.ndarray, codes="STA..HHZ", **fields):
        """Return records of this network that start `offset` seconds after `MIDNIGHT`."""
        return pack_records(f"{self.network}.{codes}", MIDNIGHT + offset, samples, **fields)

    def create_obspy_client(self) -> Client:
        return Client(self.endpoint, user=self.credentials[0], password=self.credentials[1])

    def send_request(self, path: str, credentials=None, **arguments) -> requests.Response:
        return requests.request(
            "POST" if "data" in arguments else "GET",
            f"{self.endpoint}/fdsnws/{path}",
            auth=HTTPDigestAuth(*(credentials or self.credentials)),
            timeout=COMMAND_TIMEOUT_SECONDS,
            **arguments,
        )

    def query_records(self, credentials=None, **parameters) -> requests.Response:
        parameters = {"net": self.network} | ALL_TIMES | parameters
        return self.send_request("dataselect/1/queryauth", credentials, params=parameters)

    def fetch_records(self, **parameters) -> bytes:
        response = self.query_records(**parameters)
        assert response.status_code == (200 if response.content else 204), response.text
        return response.content

    def query_availability(self, resource: str = "query", **parameters) -> requests.Response:
        parameters = {"net": self.network} | parameters
        return self.send_request(f"availability/1/{resource}auth", params=parameters)

    def run_command(self, *arguments) -> subprocess.CompletedProcess:
        return self.cluster.run_command(*arguments)

    def get_report(self, *arguments) -> dict:
        result = self.run_command(*arguments, "--json")
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    def get_index_report(self, key: str) -> dict:
        return self.get_report("stat", f"s3://{self.bucket}/{key}")["waveform_index"]
