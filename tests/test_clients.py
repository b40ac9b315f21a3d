"""Real S3 clients with default settings, over HTTP and HTTPS. No region is configured."""

import os
import socket
from functools import partial
from pathlib import Path

import h5py
import numpy as np
import pytest
import requests
import s3fs
import xarray
import zarr
from botocore import UNSIGNED
from botocore.config import Config

from clastfs import ClastFileSystem
from support.clients import run_client
from support.cluster import COMMAND_TIMEOUT_SECONDS, REPOSITORY_ROOT
from support.s3 import MIB, Upload, expect_error, generate_bytes, read_object

FILES = {
    "empty": b"",
    "2025/IU.ANMO..BHZ.D.2025.001": generate_bytes(100_000),
    "2025/séisme +&=%20;#?.txt": b"text",
    # Above the multipart threshold of boto3 and the AWS CLI.
    "large.bin": generate_bytes(9 * MIB),
}


@pytest.fixture(scope="module", params=["http", "https"])
def cluster(request, start_small_cluster):
    with start_small_cluster(*(["--https"] if request.param == "https" else [])) as cluster:
        assert cluster.endpoint.startswith(f"{request.param}://")
        yield cluster


@pytest.fixture
def credentials(cluster, bucket):
    """A key for `bucket` alone, as a user who is not an administrator has."""
    return cluster.create_key("--read-write", bucket)


@pytest.fixture
def storage_options(cluster, credentials):
    """The arguments of `S3FileSystem`."""
    return {
        "endpoint_url": cluster.endpoint,
        "key": credentials["aws_access_key_id"],
        "secret": credentials["aws_secret_access_key"],
        "client_kwargs": {"verify": cluster.description.get("ca_bundle")},
    }


@pytest.fixture
def run_program(cluster, credentials, tmp_path):
    """Run a client in a directory whose subdirectory "source" holds `FILES`."""
    for name, data in FILES.items():
        path = tmp_path / "source" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)
        os.utime(path, (1_700_000_000, 1_700_000_000))
    return partial(run_client, cluster, credentials, tmp_path)


def read_directory(directory: Path) -> dict[str, bytes]:
    paths = filter(Path.is_file, directory.rglob("*"))
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def fetch_url(cluster, url: str, method: str = "GET", body=None, headers=None) -> bytes:
    verify = cluster.description.get("ca_bundle")
    response = requests.request(
        method, url, data=body, headers=headers, verify=verify, timeout=COMMAND_TIMEOUT_SECONDS
    )
    assert response.status_code == 200, response.text
    return response.content


def test_aws_cli(cluster, run_program, bucket, tmp_path):
    run_program(f"aws s3 sync source s3://{bucket}/first")
    assert run_program(f"aws s3 sync source s3://{bucket}/first") == ""
    run_program(f"aws s3 cp --recursive s3://{bucket}/first s3://{bucket}/second")
    assert run_program(f"aws s3 ls s3://{bucket}/").split() == ["PRE", "first/", "PRE", "second/"]
    run_program(f"aws s3 cp --recursive s3://{bucket}/second output")
    assert read_directory(tmp_path / "output") == FILES
    url = run_program(f"aws s3 presign s3://{bucket}/second/large.bin")
    assert fetch_url(cluster, url.strip()) == FILES["large.bin"]


def test_aws_crt(cluster, run_program, bucket, tmp_path):
    run_program("aws configure set s3.preferred_transfer_client crt")
    # Without a bandwidth, the CRT tries to identify the machine.
    run_program("aws configure set s3.target_bandwidth 1Gb/s")
    run_program("aws configure set region us-east-1")
    # The CRT client takes its scheme from this option, and not from AWS_ENDPOINT_URL.
    copy = f"aws --endpoint-url {cluster.endpoint} s3 cp"
    run_program(f"{copy} --recursive source s3://{bucket}")
    run_program(f"{copy} --recursive s3://{bucket} output")
    assert read_directory(tmp_path / "output") == FILES
    # Without the size that the CLI supplies, the CRT needs ActualObjectSize from a 416.
    script = REPOSITORY_ROOT / "tests/support/crt_download.py"
    assert run_program(f"python -I {script} /{bucket}/empty") == ""


def test_rclone(run_program, bucket, tmp_path):
    run_program(f"rclone copy source clast:{bucket}/first")
    run_program(f"rclone check --download source clast:{bucket}/first")
    # The default multipart threshold is 200 MiB.
    run_program(f"rclone copy --s3-upload-cutoff 5M source clast:{bucket}/multipart")
    run_program(f"rclone copy clast:{bucket}/multipart clast:{bucket}/second")
    run_program(f"rclone copy clast:{bucket}/second output")
    assert read_directory(tmp_path / "output") == FILES


def test_s5cmd(run_program, bucket, tmp_path):
    run_program(f"s5cmd cp source/ s3://{bucket}/first/")
    assert run_program(f"s5cmd sync source/ s3://{bucket}/first/") == ""
    # The default part size is 50 MiB.
    run_program(f"s5cmd cp --part-size 5 source/ s3://{bucket}/multipart/")
    assert len(run_program(f"s5cmd ls s3://{bucket}/*").splitlines()) == 2 * len(FILES)
    run_program(f"s5cmd cp s3://{bucket}/first/* s3://{bucket}/second/")
    run_program(f"s5cmd cp s3://{bucket}/* output/")
    for prefix in ["first", "multipart", "second"]:
        assert read_directory(tmp_path / "output" / prefix) == FILES


def test_zarr_and_xarray(storage_options, bucket, tmp_path):
    strain = np.arange(100.0).reshape(10, 10)
    # Zarr deletes the key of a chunk that has only the fill value.
    strain[:5, :5] = 0
    url, options = f"s3://{bucket}", {"storage_options": storage_options}
    zarr.create_array(f"{url}/array", data=strain, chunks=(5, 5), attributes={"a": 1}, **options)
    assert np.array_equal(zarr.open_array(f"{url}/array", **options)[:], strain)

    dataset = xarray.Dataset({"strain": (("time", "channel"), strain)}, attrs={"cable": "north"})
    with pytest.raises(OSError, match="ObjectAlreadyExists"):
        dataset.to_zarr(f"{url}/direct", consolidated=False, **options)
    dataset.to_zarr(tmp_path / "local", consolidated=False)
    s3fs.S3FileSystem(**storage_options).put(f"{tmp_path}/local/", f"{url}/copy", recursive=True)
    assert xarray.open_zarr(f"{url}/copy", consolidated=False, **options).identical(dataset)


@pytest.mark.parametrize("file_system_class", [s3fs.S3FileSystem, ClastFileSystem])
def test_s3fs_and_h5py(file_system_class, storage_options, bucket, tmp_path):
    file_system = file_system_class(**storage_options)
    strain = np.random.default_rng(0).random((1000, 3000), dtype=np.float32)
    with h5py.File(tmp_path / "das.h5", "w") as file:
        file.create_dataset("strain", data=strain, chunks=(100, 500))
    file_system.put(str(tmp_path / "das.h5"), f"{bucket}/das/put.h5")
    with file_system.open(f"{bucket}/das/written.h5", "wb", block_size=5 * MIB) as file:
        file.write((tmp_path / "das.h5").read_bytes())
    file_system.copy(f"{bucket}/das/written.h5", f"{bucket}/das/copied.h5")

    paths = file_system.glob(f"{bucket}/das/*.h5")
    assert len(paths) == 3
    for path in paths:
        with file_system.open(path) as remote_file, h5py.File(remote_file) as file:
            assert np.array_equal(file["strain"][250:450, 900:1100], strain[250:450, 900:1100])


def test_boto3_transfers_and_presigned_urls(cluster, credentials, bucket, tmp_path):
    client, data = cluster.create_client(**credentials), FILES["large.bin"]
    (tmp_path / "source").write_bytes(data)
    client.upload_file(tmp_path / "source", bucket, "first")
    client.copy({"Bucket": bucket, "Key": "first"}, bucket, "second")
    client.download_file(bucket, "second", tmp_path / "output")
    assert (tmp_path / "output").read_bytes() == data
    for key, data in FILES.items():
        parameters = {"Bucket": bucket, "Key": key}
        fetch_url(cluster, client.generate_presigned_url("put_object", parameters), "PUT", data)
        parameters["ResponseContentDisposition"] = "attachment; filename=a b"
        assert fetch_url(cluster, client.generate_presigned_url("get_object", parameters)) == data


def test_stored_headers_may_have_utf8(cluster, credentials, client, bucket):
    writer = cluster.create_client(config=Config(signature_version="s3v4"), **credentials)
    disposition = 'attachment; filename="séisme 地震.txt"'
    fields = {"ContentDisposition": disposition, "ContentType": "text/plain; name=é"}
    writer.put_object(Bucket=bucket, Key="put", Body=b"data", Metadata={"a": "b"}, **fields)
    upload = Upload(writer, bucket, "multipart", **fields)
    upload.complete(upload.upload_parts([b"data"]))
    copy = {"CopySource": f"{bucket}/put", "MetadataDirective": "REPLACE"}
    writer.copy_object(Bucket=bucket, Key="copy", **copy, **fields)
    parameters = {"Bucket": bucket, "Key": "presigned", "ContentDisposition": disposition}
    url = writer.generate_presigned_url("put_object", parameters)
    fetch_url(cluster, url, "PUT", b"data", {"Content-Disposition": disposition.encode()})
    for key in ["put", "multipart", "copy", "presigned"]:
        response = client.get_object(Bucket=bucket, Key=key)
        assert response["Body"].read() == b"data"
        # Python decodes response headers as Latin-1.
        assert response["ContentDisposition"].encode("latin-1").decode() == disposition
    assert client.head_object(Bucket=bucket, Key="put")["Metadata"] == {"a": "b"}
    response = client.get_object(Bucket=bucket, Key="put", ResponseContentDisposition="é")
    assert response["ContentDisposition"].encode("latin-1").decode() == "é"

    for overrides, code in [
        (cluster.create_key("--read", bucket), "AccessDenied"),
        ({"config": Config(signature_version=UNSIGNED)}, "AccessDenied"),
        ({"aws_secret_access_key": "wrong"}, "SignatureDoesNotMatch"),
    ]:
        with expect_error(403, code):
            cluster.create_client(**overrides).put_object(Bucket=bucket, Key="refused", **fields)


def test_virtual_host_addressing(cluster, client, bucket, monkeypatch):
    resolve_host = socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", lambda _, *rest: resolve_host("127.0.0.1", *rest))
    monkeypatch.setenv("no_proxy", "*")
    virtual_client = cluster.create_client(
        endpoint_url=cluster.endpoint.replace("127.0.0.1", "s3.localhost"),
        config=Config(s3={"addressing_style": "virtual"}),
    )
    # In a path-style request, the first two would select other services.
    keys = ["clast-admin/v1/status", "fdsnws/dataselect/1/version", "key"]
    for key in keys:
        upload = Upload(virtual_client, bucket, key)
        upload.complete(upload.upload_parts([b"data"]))
        assert read_object(client, bucket, key) == b"data"
        url = virtual_client.generate_presigned_url("get_object", {"Bucket": bucket, "Key": key})
        assert f"//{bucket}.s3.localhost:" in url
        assert fetch_url(cluster, url) == b"data"
    listing = virtual_client.list_objects_v2(Bucket=bucket)
    assert [entry["Key"] for entry in listing["Contents"]] == keys
