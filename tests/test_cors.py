"""Cross-origin requests of a real browser to S3 and FDSN."""

from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest
from botocore.config import Config

from support.cluster import wait_until
from support.raw_http import SignedRequest, send_request
from support.s3 import read_object
from support.waveforms import Archive, generate_samples

FETCH_SCRIPT = """
const [url, options, resolve] = arguments;
fetch(url, options).then(async response => resolve({
    status: response.status,
    headers: Object.fromEntries(response.headers),
    body: [...new Uint8Array(await response.arrayBuffer())],
}), () => resolve(null));
"""


def serve_origin(tmp_path_factory):
    handler = partial(SimpleHTTPRequestHandler, directory=tmp_path_factory.mktemp("origin"))
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.fixture(scope="module")
def listed_origin(tmp_path_factory):
    yield from serve_origin(tmp_path_factory)


@pytest.fixture(scope="module")
def other_origin(tmp_path_factory):
    yield from serve_origin(tmp_path_factory)


@pytest.fixture(scope="module")
def cluster(start_small_cluster, listed_origin):
    origins = f"https://portal.test,{listed_origin}/"
    with start_small_cluster(node_count=9, CLAST_CORS_ORIGINS=origins) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def public_data(cluster) -> bytes:
    """The miniSEED of network 10 in the public object `network-10/day`."""
    archive = Archive(cluster, "10")
    records = archive.pack_records(0, generate_samples(100))
    archive.store_file("day", records)
    cluster.get_report("bucket", "anonymous-read", archive.bucket, "on")
    return b"".join(records)


def fetch_url(browser, url: str, **options) -> dict | None:
    """Return the response that the current page sees, or None if the browser withholds it."""
    return browser.execute_async_script(FETCH_SCRIPT, url, options)


def test_any_origin_reads_public_data(cluster, browser, other_origin, public_data, object_url):
    browser.get(other_origin)
    url = f"{cluster.endpoint}/network-10/day"
    # Both headers need a preflight request.
    response = fetch_url(browser, url, headers={"Range": "bytes=-4", "If-Match": "*"})
    assert (response["status"], bytes(response["body"])) == (206, public_data[-4:])
    assert {"content-range", "etag", "x-amz-request-id"} <= response["headers"].keys()
    assert b"<Key>day<" in bytes(fetch_url(browser, f"{cluster.endpoint}/network-10")["body"])
    assert fetch_url(browser, object_url)["status"] == 403

    url = f"{cluster.endpoint}/fdsnws/dataselect/1/query"
    response = fetch_url(browser, f"{url}?net=10&start=2000-01-01&end=2100-01-01")
    assert bytes(response["body"]) == public_data
    body = "10 * * * 2000-01-01T00:00:00 2100-01-01T00:00:00"
    response = fetch_url(browser, url, method="POST", body=body, headers={"X-Client": "test"})
    assert bytes(response["body"]) == public_data
    assert fetch_url(browser, f"{url}?unknown=1")["status"] == 400
    assert fetch_url(browser, f"{cluster.admin_endpoint}/metrics") is None


@pytest.mark.parametrize("signature_version", ["s3", "s3v4"])
def test_only_listed_origins_send_signed_requests(
    cluster, client, bucket, object_url, browser, listed_origin, other_origin, signature_version
):
    signer = cluster.create_client(config=Config(signature_version=signature_version))
    target = {"Bucket": bucket, "Key": "key"}

    def send_requests(origin: str) -> list[dict | None]:
        browser.get(origin)
        put_url = signer.generate_presigned_url("put_object", target | {"ContentType": "a/b"})
        return [
            fetch_url(browser, put_url, method="PUT", body=origin, headers={"Content-Type": "a/b"}),
            fetch_url(browser, signer.generate_presigned_url("get_object", target)),
            fetch_url(
                browser, object_url, headers=SignedRequest(cluster, "GET", object_url).headers
            ),
        ]

    assert send_requests(other_origin) == [None] * 3
    assert [response["status"] for response in send_requests(listed_origin)] == [200] * 3
    assert read_object(client, bucket, "key") == listed_origin.encode()
    assert send_requests(other_origin) == [None] * 3


def test_public_reads_can_be_limited_to_listed_origins(
    cluster, browser, listed_origin, other_origin, public_data, monkeypatch
):
    monkeypatch.setitem(cluster.environment, "CLAST_CORS_PUBLIC_READS", "false")
    cluster.run_dev_command("kill", "gateway-1")
    cluster.run_dev_command("up")
    url = f"{cluster.description['gateways'][1]['endpoint']}/network-10/day"
    wait_until(lambda: send_request("GET", url).status == 200, "the gateway serves reads")
    browser.get(other_origin)
    assert fetch_url(browser, url) is None
    browser.get(listed_origin)
    assert bytes(fetch_url(browser, url)["body"]) == public_data
