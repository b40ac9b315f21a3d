"""Files of any format are found by the source and the times that their uploader has stated."""

import re
import subprocess
from datetime import UTC, datetime, timedelta
from urllib.parse import quote, urlencode

import pytest
from botocore.exceptions import ClientError

from support.cluster import REPOSITORY_ROOT, wait_until
from support.raw_http import SignedRequest, send_request
from support.records import delete_replicas, recover_cluster
from support.s3 import MIB, NO_RETRIES, Upload, assert_bucket_is_empty, expect_error
from support.waveforms import MIDNIGHT, Archive, generate_samples

ORIGIN = MIDNIGHT.datetime.replace(tzinfo=UTC)


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster("--catalog-shards=3", "--repair-delay=1h", node_count=9) as cluster:
        cluster.wait_for_latest_format()
        yield cluster


def format_time(seconds: float) -> str:
    return (ORIGIN + timedelta(seconds=seconds)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def build_metadata(source: str = "DAS.a", start: float = 0, end: float = 59) -> dict[str, str]:
    values = {"source": source, "start": format_time(start), "end": format_time(end)}
    return {f"clast-index-{name}": value for name, value in values.items()}


def build_options(**fields) -> list[str]:
    metadata = build_metadata(**fields)
    return [f"--{name.removeprefix('clast-index-')}={value}" for name, value in metadata.items()]


def store_file(client, bucket: str, key: str, **fields) -> None:
    client.put_object(Bucket=bucket, Key=key, Body=b"data", Metadata=build_metadata(**fields))


def build_url(cluster, bucket: str, **parameters) -> str:
    query = urlencode({"bucket": bucket, **parameters}, quote_via=quote)
    return f"{cluster.description['gateways'][1]['endpoint']}/clast-admin/v1/time-ranges?{query}"


def send_query(cluster, bucket: str, **parameters):
    return SignedRequest(cluster, "GET", build_url(cluster, bucket, **parameters)).send()


def find_keys(cluster, bucket: str, **parameters) -> list[str]:
    response = send_query(cluster, bucket, **parameters)
    assert response.status == 200, response.data
    page = response.json()
    keys = [file["key"] for file in page["files"]]
    assert len(keys) <= parameters.get("limit", 1000)
    if page["next_cursor"]:
        keys += find_keys(cluster, bucket, **parameters | {"cursor": page["next_cursor"]})
    return keys


def get_current_time() -> str:
    return datetime.now(UTC).isoformat()


def test_every_kind_of_upload_states_a_range(cluster, client, bucket):
    store_file(client, bucket, "put", start=0, end=59.999)
    upload = Upload(client, bucket, "parts", Metadata=build_metadata("DAS.b", 60, 119))
    parts = upload.upload_parts([bytes(5 * MIB), b"tail"])
    assert find_keys(cluster, bucket) == ["put"]
    upload.complete(parts)
    source = {"Bucket": bucket, "CopySource": f"{bucket}/put"}
    client.copy_object(**source, Key="copy")
    replacement = source | {"MetadataDirective": "REPLACE"}
    client.copy_object(**replacement, Key="restated", Metadata=build_metadata("shot", -60, 600))
    client.copy_object(**replacement, Key="plain")

    assert find_keys(cluster, bucket) == ["restated", "copy", "put", "parts"]
    assert client.head_object(Bucket=bucket, Key="parts")["Metadata"] == build_metadata(
        "DAS.b", 60, 119
    )
    times = {"start": format_time(60), "end": format_time(119)}
    assert send_query(cluster, bucket, source="*.b").json() == {
        "files": [{"key": "parts", "size": 5 * MIB + 4, "source": "DAS.b", **times}],
        "next_cursor": None,
    }
    for expected, parameters in [
        (["copy", "put", "parts"], {"source": "DAS.?"}),
        (["restated", "parts"], {"source": "shot,DAS.b,absent"}),
        ([], {"source": "das.*"}),
        (["restated", "copy", "put"], {"start": format_time(59.999), "end": format_time(59.999)}),
        (["restated"], {"start": format_time(59.9991), "end": format_time(59.9999)}),
        (["restated", "parts"], {"start": format_time(119)}),
        (["restated"], {"end": format_time(-60)}),
    ]:
        assert find_keys(cluster, bucket, **parameters) == expected, parameters


@pytest.mark.parametrize(
    ("name", "value", "message"),
    [
        *(("source", text, "invalid source") for text in ["", "a b", "a*", "a,b", "a" * 256]),
        ("source", "=?UTF-8?B?w6Q=?=", "invalid source"),
        *(("start", text, "start: invalid time") for text in ["", "1700000000", "2025-02-30"]),
        ("start", "2200-01-01", "later than the end"),
        ("start", "1600-01-01", "years 1678 to 2261"),
        ("end", "9999-01-01", "years 1678 to 2261"),
        ("end", None, "clast-index-end is missing"),
        ("stop", "2025-01-01", "clast-index-stop.* is unknown"),
    ],
)
def test_malformed_range_is_refused_at_the_upload(client, bucket, name, value, message):
    client.create_bucket(Bucket="sources")
    client.put_object(Bucket="sources", Key="key", Body=b"data")
    metadata = build_metadata() | {f"clast-index-{name}": value}
    metadata = {name: value for name, value in metadata.items() if value is not None}
    arguments = {"Bucket": bucket, "Key": "key", "Metadata": metadata}
    for send_upload, extra_arguments in [
        (client.put_object, {"Body": b"data"}),
        (client.create_multipart_upload, {}),
        (client.copy_object, {"CopySource": "sources/key", "MetadataDirective": "REPLACE"}),
    ]:
        with expect_error(400, "InvalidArgument", message):
            send_upload(**arguments, **extra_arguments)
    assert_bucket_is_empty(client, bucket)


def test_malformed_query_is_refused(cluster, bucket):
    for name, value in [
        ("source", ""),
        ("source", "a b"),
        ("source", ",".join(["a"] * 101)),
        ("start", "yesterday"),
        ("asof", "2200-01-01"),
        ("limit", 0),
        ("limit", 10_001),
        ("cursor", "AAAA"),
        ("starttime", "2025-01-01"),
    ]:
        response = send_query(cluster, bucket, **{name: value})
        assert (response.status, name in response.json()["message"]) == (400, True), response.data
    assert send_query(cluster, bucket, start="2025-01-02", end="2025-01-01").status == 400
    url = build_url(cluster, bucket, source="a") + "&source=b"
    assert b"repeated" in SignedRequest(cluster, "GET", url).send().data
    assert send_query(cluster, "absent").json()["code"] == "NoSuchBucket"


def test_repeated_upload_cannot_claim_another_range(client, bucket):
    client.put_object(Bucket=bucket, Key="plain", Body=b"data")
    for _ in range(2):
        store_file(client, bucket, "stated")
    client.put_object(Bucket=bucket, Key="stated", Body=b"data")
    for key in ["plain", "stated"]:
        with expect_error(409, "ObjectAlreadyExists", "another time range"):
            store_file(client, bucket, key, end=60)


def test_pages_keep_a_file_whose_successor_belongs_on_an_earlier_page(cluster, client, bucket):
    keys = [f"{index:02} +&ü\n" for index in range(12)]
    for index, key in enumerate(keys):
        store_file(client, bucket, key, start=index // 3, end=index**3)
    for limit in [1, 5, 12]:
        assert find_keys(cluster, bucket, limit=limit) == keys
    cursor = send_query(cluster, bucket, limit=1).json()["next_cursor"]
    store_file(client, bucket, "new", start=-1)
    cluster.get_report("waveform", "supersede", f"s3://{bucket}/{keys[-1]}", f"s3://{bucket}/new")
    assert find_keys(cluster, bucket, limit=4, cursor=cursor) == keys[1:]
    assert find_keys(cluster, bucket, limit=4) == ["new", *keys[:-1]]


def test_query_needs_read_permission_or_a_public_bucket(cluster, client, bucket):
    store_file(client, bucket, "key")
    client.create_bucket(Bucket="other")
    for readable_bucket, expected in [(bucket, '"key"'), ("other", "lacks Read permission")]:
        key = cluster.create_key("--read", readable_bucket)
        result = cluster.run_command_as(key, "find", bucket, "--json")
        assert expected in result.stdout + result.stderr
    url = build_url(cluster, bucket)
    assert send_request("GET", url).status == 403
    assert send_request("GET", build_url(cluster, "absent")).status == 403
    cluster.get_report("bucket", "anonymous-read", bucket, "on")
    wait_until(lambda: send_request("GET", url).status == 200, "the bucket is public")
    assert [file["key"] for file in send_request("GET", url).json()["files"]] == ["key"]
    assert send_request("GET", url.replace("time-ranges", "supersession")).status == 403


def test_fdsn_answers_do_not_change(cluster, client):
    archive = Archive(cluster, "XX", "mixed")
    records = archive.pack_records(0, generate_samples(100), "STA..HHZ")
    metadata = build_metadata("other", 1000, 2000)
    client.put_object(Bucket="mixed", Key="seed", Body=b"".join(records), Metadata=metadata)
    expected = archive.query_availability().text
    for source in ["XX", "XX.STA..HHZ"]:
        store_file(client, "mixed", source, source=source)
    assert archive.fetch_records() == b"".join(records)
    assert archive.query_availability().text == expected
    assert find_keys(cluster, "mixed") == ["XX", "XX.STA..HHZ", "seed"]


def test_put_states_ranges_and_stores_versions(cluster, bucket, tmp_path):
    path, url = tmp_path / "file.h5", f"s3://{bucket}/file.h5"
    path.write_bytes(b"data")
    for expected_count in [0, 1]:
        report = cluster.get_report("put", path, url, *build_options())
        assert report["skipped_file_count"] == expected_count
    expected = f"DAS.a from {format_time(0)} to {format_time(59)}"
    assert expected in cluster.run_command("stat", url).stdout
    changed = ["put", path, url, *build_options(start=1)]
    assert "add --supersede" in cluster.run_command(*changed).stderr
    assert "different" in cluster.run_command(*changed, "--dry-run").stdout
    for _ in range(2):
        cluster.get_report(*changed, "--supersede")
        assert [file["key"] for file in cluster.get_report("find", bucket)] == ["file.h5#2"]
    path.write_bytes(b"other data")
    assert "needs one too" in cluster.run_command("put", path, url, "--supersede").stderr
    fields = [format_time(1), format_time(59), "4", "DAS.a", "file.h5#2"]
    assert cluster.run_command("find", f"s3://{bucket}").stdout.split() == fields


def test_put_reads_the_ranges_of_a_directory_from_a_list(cluster, client, bucket, tmp_path):
    directory, list_path = tmp_path / "files", tmp_path / "list"
    (directory / "store.zarr").mkdir(parents=True)
    for name, size in [("a b.h5", 128 * MIB), ("store.zarr/zarr.json", 2), ("store.zarr/0", 9)]:
        (directory / name).write_bytes(bytes(size))
    lines = "\ufeffDAS 2025-01-02 2025-01-03 ./a b.h5\r\n\n"
    lines += "Z\t2025-01-01T01:00:00+01:00  2025-01-04 store.zarr/zarr.json\n"
    command = ["put", directory, f"s3://{bucket}/", "--time-ranges", list_path]
    for line, message in [
        ("DAS 2025-01-01 2025-01-02 absent", "is not among the files"),
        ("DAS 2025-01-01 2025-01-02 a b.h5", "listed twice"),
        ("DAS 2025-01-01 store.zarr/0", "line 4 .* expected SOURCE START END PATH"),
        ("DAS 2025-01-01 never store.zarr/0", "line 4 .* invalid time"),
    ]:
        list_path.write_text(lines + line)
        assert re.search(message, cluster.run_command(*command).stderr)
    assert "use --time-ranges" in cluster.run_command(*command[:3], *build_options()).stderr
    assert_bucket_is_empty(client, bucket)
    list_path.write_text(lines)
    assert cluster.get_report(*command)["transferred_file_count"] == 3
    files = cluster.get_report("find", bucket, "--source=D*,Z", "--end=2025-01-02")
    assert [(file["key"], file["start"][:13]) for file in files] == [
        ("store.zarr/zarr.json", "2025-01-01T00"),
        ("a b.h5", "2025-01-02T00"),
    ]


def test_examples_of_the_manual_work(cluster, client, tmp_path, monkeypatch):
    page = (REPOSITORY_ROOT / "docs/time-ranges.md").read_text()
    monkeypatch.chdir(tmp_path)
    client.create_bucket(Bucket="das")
    (tmp_path / "1200.h5").write_bytes(b"first")
    (tmp_path / "1201.h5").write_bytes(b"second")
    exec(re.search(r"```python\n(.*?)```", page, re.DOTALL)[1], {"s3": client})
    environment = {
        "PATH": str((REPOSITORY_ROOT / cluster.binary).parent),
        "CLAST_CLUSTER": str(cluster.directory / "cluster.json"),
    }
    script = re.search(r"```sh\n(.*?)```", page, re.DOTALL)[1]
    output = subprocess.check_output(["/bin/bash", "-ec", script], env=environment, text=True)
    assert [line.split()[-1] for line in output.splitlines()[1:]] == ["1200.h5", "1201.h5"]


def test_pending_upload_delays_only_the_queries_that_it_concerns(cluster, client):
    archive = Archive(cluster, "XY", "pending")
    records = archive.pack_records(0, generate_samples(100), "STA..HHZ")
    archive.store_file("seed", records)
    earlier_time = get_current_time()
    cluster.set_gateway_faults(["fail_publication"])
    cluster.run_dev_command("kill", "gateway-0", "gateway-1")
    cluster.run_dev_command("up")
    try:
        with pytest.raises(ClientError, match="fail_publication"):
            store_file(cluster.create_client(0, NO_RETRIES), "pending", "key")
        cited_time = get_current_time()
        for parameters in [{"source": "B"}, {"start": format_time(60)}, {"asof": earlier_time}]:
            assert find_keys(cluster, "pending", **parameters) == []
        assert archive.fetch_records() == b"".join(records)
        for parameters in [{}, {"asof": cited_time}]:
            response = send_query(cluster, "pending", **parameters)
            assert (response.status, '"key"' in response.json()["message"]) == (503, True)
    finally:
        cluster.set_gateway_faults([])
    wait_until(lambda: send_query(cluster, "pending").status == 200, "the key is published")
    assert find_keys(cluster, "pending", asof=cited_time) == ["key"]


def test_corrections_and_past_answers_survive_the_loss_of_all_metadata(cluster, client, bucket):
    urls = {key: f"s3://{bucket}/{key}" for key in ["excluded", "old", "withdrawn", "new", "plain"]}
    for key in ["excluded", "old", "withdrawn"]:
        store_file(client, bucket, key)
    cited_time = get_current_time()
    assert find_keys(cluster, bucket, asof=cited_time) == ["excluded", "old", "withdrawn"]
    store_file(client, bucket, "new")
    client.put_object(Bucket=bucket, Key="plain", Body=b"data")
    result = cluster.run_command("waveform", "supersede", urls["old"], urls["plain"])
    assert "it has no stated time range" in result.stderr
    cluster.get_report("waveform", "supersede", urls["old"], urls["new"])
    cluster.get_report("waveform", "exclude", urls["excluded"])
    cluster.get_report("withdraw", urls["withdrawn"], "--reason=test")

    def check_answers() -> None:
        assert find_keys(cluster, bucket) == ["new"]
        files = cluster.get_report("find", bucket, "--source=DAS.a", "--asof", cited_time)
        assert [file["key"] for file in files] == ["excluded", "old"]

    check_answers()
    nodes = [f"node-{index}" for index in range(9)]
    delete_replicas(cluster, nodes, "*")
    recover_cluster(cluster, nodes)
    cluster.run_dev_command("up")
    check_answers()
    cluster.get_report("waveform", "include", urls["excluded"])
    assert find_keys(cluster, bucket) == ["excluded", "new"]
