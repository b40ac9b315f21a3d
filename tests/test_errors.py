"""Error documents, request IDs, and what clients make of refused requests."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from xml.etree import ElementTree

import pytest
from obstore.exceptions import BaseError
from obstore.store import S3Store

from support.cluster import COMMAND_TIMEOUT_SECONDS
from support.raw_http import SignedRequest, read_counter, send_request
from support.s3 import MIB, Upload, expect_error, generate_bytes, read_object


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster("--cache-size", "0", node_count=9) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def store_object(client, bucket):
    client.put_object(Bucket=bucket, Key="key", Body=b"data")


def assert_error(response, status: int, code: str, **expected_fields: str) -> dict[str, str]:
    fields = {element.tag: element.text for element in ElementTree.fromstring(response.data)}
    expected_fields |= {"Code": code, "RequestId": response.headers["x-amz-request-id"]}
    assert {name: fields.get(name) for name in expected_fields} == expected_fields
    assert (response.status, response.headers["Content-Type"]) == (status, "application/xml")
    assert fields["Message"]
    assert fields["Resource"].startswith("/")
    assert not any(name.startswith("clast-") for name in response.headers)
    return fields


def test_errors_have_a_message_and_the_fields_of_aws(cluster, client, bucket):
    def send(method: str, path: str, headers=None, body=None):
        return SignedRequest(cluster, method, f"{cluster.endpoint}/{path}", headers).send(body)

    path = f"{bucket}/key"
    url = client.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "é & <"})
    fields = assert_error(send_request("GET", url), 404, "NoSuchKey", Key="é & <")
    assert 'key "é & <" does not exist' in fields["Message"]
    assert_error(send("GET", "absent/key"), 404, "NoSuchBucket", BucketName="absent")
    assert_error(send("GET", "A/key"), 400, "InvalidBucketName", BucketName="A")
    assert_error(send("GET", f"{bucket}/%FF"), 400, "InvalidURI")
    response = send("GET", f"{bucket}/{'k' * 1025}")
    assert_error(response, 400, "KeyTooLongError", Size="1025", MaxSizeAllowed="1024")
    response = send("GET", path, {"Range": "bytes=4-"})
    assert_error(response, 416, "InvalidRange", RangeRequested="bytes=4-", ActualObjectSize="4")
    response = send("GET", f"{path}?partNumber=2")
    assert_error(response, 416, "InvalidPartNumber", PartNumberRequested="2", ActualPartCount="1")
    response = send("GET", path, {"If-Match": '"other"'})
    assert_error(response, 412, "PreconditionFailed", Condition="If-Match")
    assert_error(send("GET", f"{path}?uploadId=1"), 404, "NoSuchUpload", UploadId="1")
    response = send("DELETE", path)
    assert_error(response, 405, "MethodNotAllowed", Method="DELETE", ResourceType="OBJECT")
    response = send("PUT", path, {"x-amz-acl": "public-read"})
    assert_error(response, 501, "NotImplemented", Header="x-amz-acl")
    response = send("PUT", path, {"Content-Length": str(6 << 30)})
    sizes = {"ProposedSize": str(6 << 30), "MaxSizeAllowed": str(5 << 30)}
    assert_error(response, 400, "EntityTooLarge", **sizes)
    assert_error(send("POST", f"{bucket}?delete", body=b"<"), 400, "MalformedXML")
    assert_error(send("POST", f"{bucket}?delete"), 400, "MissingRequestBodyError")
    assert_error(send("GET", f"{bucket}?policy"), 501, "NotImplemented")
    assert_error(send("GET", path, {"x-amz-content-sha256": "x"}), 400, "InvalidArgument")


def test_authentication_errors(cluster, object_url, monkeypatch):
    response = send_request("GET", object_url, {"Authorization": "AWS4-HMAC-SHA256 x"})
    assert_error(response, 400, "AuthorizationHeaderMalformed")
    response = send_request("GET", f"{object_url}?X-Amz-Signature=0")
    assert_error(response, 400, "AuthorizationQueryParametersError")
    request = SignedRequest(cluster, "GET", object_url, {"x-amz-meta-a_b": "c"})
    del request.headers["x-amz-meta-a_b"]
    assert "x-amz-meta-a_b" in assert_error(request.send(), 403, "SignatureDoesNotMatch")["Message"]

    past = datetime(2020, 1, 1, tzinfo=UTC)
    monkeypatch.setattr("botocore.auth.get_current_datetime", lambda: past)
    response = SignedRequest(cluster, "GET", object_url).send()
    fields = assert_error(response, 403, "RequestTimeTooSkewed", RequestTime="20200101T000000Z")
    assert datetime.fromisoformat(fields["ServerTime"]) > past
    headers = SignedRequest(cluster, "HEAD", object_url).send().headers
    assert headers["x-amz-error-code"] == "RequestTimeTooSkewed"
    assert "clock" in headers["x-amz-error-message"]


def test_every_response_has_its_own_request_id(cluster, client, bucket):
    paths = ["/", "/fdsnws/dataselect/1/version", "/fdsnws/unknown"]
    urls = [f"{cluster.admin_endpoint}/health", *(cluster.endpoint + path for path in paths)]
    responses = [send_request("GET", url) for url in urls]
    request_ids = [response.headers["x-amz-request-id"] for response in responses]
    assert f"Request ID: {request_ids[-1]}\n" in responses[-1].data.decode()
    response = client.head_object(Bucket=bucket, Key="key")
    request_ids.append(response["ResponseMetadata"]["RequestId"])
    assert len(set(request_ids)) == 5


@pytest.mark.parametrize(
    ("variable", "code"),
    [
        ("AWS_ACCESS_KEY_ID", "InvalidAccessKeyId"),
        ("AWS_SECRET_ACCESS_KEY", "SignatureDoesNotMatch"),
    ],
)
def test_cli_names_the_cause_of_a_refused_head_request(cluster, bucket, tmp_path, variable, code):
    environment = {
        "AWS_ENDPOINT_URL": cluster.endpoint,
        "AWS_ACCESS_KEY_ID": cluster.description["access_key"],
        "AWS_SECRET_ACCESS_KEY": cluster.description["secret_key"],
        variable: "wrong",
    }
    command = [cluster.binary, "get", f"s3://{bucket}/key", tmp_path / "output"]
    result = subprocess.run(
        command, env=environment, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS
    )
    assert code in result.stderr


def test_obstore_reports_the_conflict_of_a_multipart_upload(cluster, client, bucket):
    store = S3Store(
        bucket,
        endpoint=cluster.endpoint,
        access_key_id=cluster.description["access_key"],
        secret_access_key=cluster.description["secret_key"],
        client_options={"allow_http": True},
    )
    with pytest.raises(BaseError, match="ObjectAlreadyExists"):
        store.put("key", b"other", use_multipart=True)
    assert "Uploads" not in client.list_multipart_uploads(Bucket=bucket)


@pytest.mark.parametrize(
    ("condition", "bodies", "error"),
    [
        ({}, [b"a", b"b", b"c", b"d"], (409, "ObjectAlreadyExists")),
        ({"IfNoneMatch": "*"}, [b"a"] * 4, (412, "PreconditionFailed")),
    ],
)
def test_refused_racing_completions_can_be_aborted(client, bucket, condition, bodies, error):
    uploads = [Upload(client, bucket, "raced") for _ in bodies]
    parts = {upload: upload.upload_parts([bodies[index]]) for index, upload in enumerate(uploads)}
    with ThreadPoolExecutor(len(uploads)) as executor:
        results = {
            upload: executor.submit(upload.complete, parts[upload], **condition)
            for upload in uploads
        }
    [winner] = [upload for upload in uploads if results[upload].exception() is None]
    for upload in set(uploads) - {winner}:
        with expect_error(*error):
            results[upload].result()
        with expect_error(*error):
            upload.complete(parts[upload], **condition)
        client.abort_multipart_upload(**upload.identity)
    with expect_error(404, "NoSuchUpload"):
        client.abort_multipart_upload(**winner.identity)
    assert read_object(client, bucket, "raced") == bodies[uploads.index(winner)]


def test_copy_and_completion_check_their_destination_before_reading(cluster, client, bucket):
    data = generate_bytes(MIB)
    client.put_object(Bucket=bucket, Key="source", Body=data)
    upload = Upload(client, bucket, "key")
    parts = upload.upload_parts([data])
    copy = {"CopySource": f"{bucket}/source", "ChecksumAlgorithm": "SHA256"}
    fetched_bytes = read_counter(cluster, "read_fetched_bytes")
    for condition, error in [
        ({}, (409, "ObjectAlreadyExists")),
        ({"IfNoneMatch": "*"}, (412, "PreconditionFailed")),
    ]:
        with expect_error(*error):
            client.copy_object(Bucket=bucket, Key="key", **copy, **condition)
        with expect_error(*error):
            upload.complete(parts, **condition)
    assert read_counter(cluster, "read_fetched_bytes") == fetched_bytes
    client.copy_object(Bucket=bucket, Key="new", **copy)
    assert read_counter(cluster, "read_fetched_bytes") >= fetched_bytes + len(data)
