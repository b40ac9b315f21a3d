"""Open bugs of digest authentication. Each test states the correct behaviour."""

import subprocess

from support.cluster import COMMAND_TIMEOUT_SECONDS
from support.known_issues import check_behavior, known_issue
from support.waveforms import generate_samples

pytestmark = known_issue


def test_curl_streams_a_bulk_request_from_a_pipe(archive):
    records = archive.pack_records(0, generate_samples(1000))
    archive.store_file("day", records)
    command = ["curl", "--disable", "--noproxy", "*", "--silent", "--show-error", "--fail"]
    command += ["--digest", "--user", ":".join(archive.credentials)]
    url = f"{archive.endpoint}/fdsnws/dataselect/1/queryauth"

    def run_curl(*body_options: str) -> subprocess.CompletedProcess:
        return subprocess.run(
            [*command, *body_options, url],
            input=f"{archive.network} STA * * 2024-03-01 2024-03-02\n".encode(),
            capture_output=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
        )

    assert run_curl("--data-binary", "@-").stdout == b"".join(records)
    result = run_curl("--request", "POST", "--upload-file", "-")
    check_behavior(result.stdout == b"".join(records), result.stderr)
