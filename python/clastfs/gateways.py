"""GET requests to the configured endpoint, and to the gateways that layouts name."""

import json
import logging
import random
import time
from collections.abc import Mapping
from typing import Any
from urllib.parse import quote, urlencode, urlsplit
from xml.sax.saxutils import escape

from botocore.exceptions import ClientError
from s3fs import S3FileSystem
from s3fs.core import _error_wrapper

from clastfs.layout import Layout, SiteRange

# After these, the configured endpoint gets the request.
SITE_CONFIG = {"connect_timeout": 2, "read_timeout": 10, "retries": {"total_max_attempts": 1}}
SUSPENSION_SECONDS = 60
EXTENSION_PARAMETERS = ["ClastEndpoint", "ClastQuery"]

logger = logging.getLogger("clastfs")


def move_extensions(params: dict[str, Any], context: dict[str, Any], **_: Any) -> None:
    """Hide the parameters that GetObject lacks from botocore's validation."""
    context.update({name: params.pop(name, None) for name in EXTENSION_PARAMETERS})


def rewrite_url(params: dict[str, Any], context: dict[str, Any], **_: Any) -> None:
    """Apply those parameters before the request is signed."""
    url = urlsplit(params["url"])
    if endpoint := context["ClastEndpoint"]:
        url = urlsplit(endpoint)._replace(path=url.path)
    if query := context["ClastQuery"]:
        url = url._replace(query=urlencode(query, quote_via=quote))
    params["url"] = url.geturl()


def convert_json_error(response_dict: dict[str, Any], **_: Any) -> None:
    """Give an error of the admin API the form of an S3 error."""
    is_json = response_dict["headers"].get("content-type") == "application/json"
    if response_dict["status_code"] >= 400 and is_json:
        error = json.loads(response_dict["body"])
        code, message = escape(error["code"]), escape(error["message"])
        document = f"<Error><Code>{code}</Code><Message>{message}</Message></Error>"
        response_dict["body"] = document.encode()


def get_error_code(error: BaseException | None) -> str | None:
    return str(error.response["Error"].get("Code")) if isinstance(error, ClientError) else None


async def send_request(file_system: S3FileSystem, **parameters: Any) -> bytes:
    """Return the body of a GetObject, which may have `EXTENSION_PARAMETERS`."""
    client = await file_system.set_session()
    if not getattr(client, "has_clast_handlers", False):
        client.meta.events.register("before-parameter-build.s3.GetObject", move_extensions)
        client.meta.events.register("before-call.s3.GetObject", rewrite_url)
        client.meta.events.register("before-parse.s3.GetObject", convert_json_error)
        client.has_clast_handlers = True
    response = await client.get_object(**parameters)
    try:
        body: bytes = await response["Body"].read()
        return body
    finally:
        response["Body"].close()


class Gateways:
    """`options` are those from which `file_system` was created."""

    def __init__(self, file_system: S3FileSystem, options: Mapping[str, Any]) -> None:
        self._file_system = file_system
        self._options = options
        self._site_file_system: S3FileSystem | None = None
        self._suspension_ends: dict[str, float] = {}

    async def fetch_body(self, bucket: str, key: str, **parameters: Any) -> bytes:
        """Ask the configured endpoint, with the retries and the exceptions of s3fs."""
        body: bytes = await _error_wrapper(
            send_request,
            args=[self._file_system],
            kwargs={"Bucket": bucket, "Key": key, **parameters},
            retries=self._file_system.retries,
        )
        return body

    async def fetch_layout(self, bucket: str, key: str) -> Layout:
        try:
            body = await self.fetch_body(bucket, key, ClastQuery={"layout": ""})
        except OSError as error:
            # A gateway of an earlier release.
            if get_error_code(error.__cause__) != "NotImplemented":
                raise
            head = await self._file_system._call_s3("head_object", Bucket=bucket, Key=key)
            return Layout(bucket, key, head["ContentLength"], head["ETag"], head["LastModified"])
        return Layout.parse_response(bucket, key, body)

    async def fetch_range(self, layout: Layout, part: SiteRange) -> bytes:
        """Ask a gateway of the site of `part`, and after any failure the configured endpoint."""
        # A misconfigured endpoint may belong to a store that has other content under this key.
        parameters = {"Range": f"bytes={part.start}-{part.end - 1}", "IfMatch": layout.etag}
        if endpoints := list(filter(self._is_usable, part.endpoints)):
            endpoint = random.choice(endpoints)
            try:
                body = await send_request(
                    self._get_site_file_system(),
                    Bucket=layout.bucket,
                    Key=layout.key,
                    ClastEndpoint=endpoint,
                    **parameters,
                )
                if len(body) != part.end - part.start:
                    raise OSError(f"expected {part.end - part.start} bytes, received {len(body)}")
                return body
            except Exception as error:
                logger.info("%s failed, so the configured endpoint is used: %s", endpoint, error)
                if get_error_code(error) != "SlowDown":
                    self._suspension_ends[endpoint] = time.monotonic() + SUSPENSION_SECONDS
        return await self.fetch_body(layout.bucket, layout.key, **parameters)

    def _is_usable(self, endpoint: str) -> bool:
        is_encrypted = self._file_system.s3.meta.endpoint_url.lower().startswith("https:")
        is_suspended = time.monotonic() < self._suspension_ends.get(endpoint, 0)
        return not is_suspended and (endpoint.startswith("https:") or not is_encrypted)

    def _get_site_file_system(self) -> S3FileSystem:
        if self._site_file_system is None:
            overrides = {
                "config_kwargs": {**self._options["config_kwargs"], **SITE_CONFIG},
                "session": self._file_system.session,
                "skip_instance_cache": True,
            }
            self._site_file_system = S3FileSystem(**{**self._options, **overrides})
        return self._site_file_system
