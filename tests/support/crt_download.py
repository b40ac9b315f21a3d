"""Writes the object at the path in its argument to stdout, with the AWS CRT's S3 client.

It runs with the AWS CLI's Python, because boto3 changes its signers if it can import awscrt.
"""

import os
import sys
from urllib.parse import urlsplit

from awscrt import auth, http, io, s3

endpoint = urlsplit(os.environ["AWS_ENDPOINT_URL"])
tls_arguments = {"tls_mode": s3.S3RequestTlsMode.DISABLED}
if endpoint.scheme == "https":
    options = io.TlsContextOptions()
    options.override_default_trust_store_from_path(ca_filepath=os.environ["AWS_CA_BUNDLE"])
    tls_arguments = {
        "tls_connection_options": io.ClientTlsContext(options).new_connection_options()
    }
credentials = auth.AwsCredentialsProvider.new_static(
    os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
)
client = s3.S3Client(
    region="us-east-1",
    signing_config=s3.create_default_s3_signing_config(
        region="us-east-1", credential_provider=credentials
    ),
    throughput_target_gbps=1,
    **tls_arguments,
)
request = client.make_request(
    type=s3.S3RequestType.GET_OBJECT,
    request=http.HttpRequest("GET", sys.argv[1], http.HttpHeaders([("Host", endpoint.netloc)])),
    on_body=lambda chunk, **_: sys.stdout.buffer.write(chunk),
)
request.finished_future.result()
# The CRT's threads must stop before the interpreter does.
shutdown_event = client.shutdown_event
del request, client
shutdown_event.wait()
