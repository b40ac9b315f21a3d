"""Files that the previous release indexed are served as before, until they are indexed again."""

from random import Random

import pytest

from support.cluster import Cluster, start_cluster, wait_until
from support.miniseed_generator import generate_file
from support.records import rebuild_catalog
from support.s3 import MIB, Upload
from support.waveforms import Archive, generate_samples

pytestmark = pytest.mark.previous_binary


def fetch_answers(archive: Archive) -> dict[str, bytes]:
    """Return the successful answers. The previous release cannot split some of its own blocks."""
    patterns = ["STA", *(f"{key}{digit:x}*" for key in "ABCDE" for digit in range(16))]
    responses = {name: archive.query_records(sta=name, format="original") for name in patterns}
    responses["availability"] = archive.query_availability()
    return {name: response.content for name, response in responses.items() if response.ok}


def test_old_indices_are_served_and_corrected(pytestconfig, clast_binary, tmp_path):
    options = ["--profile", "small", "--nodes", "12", "--sites", "3"]
    with start_cluster(
        pytestconfig.getoption("previous_binary"), tmp_path, *options
    ) as old_cluster:
        archive, new_cluster = (
            Archive(old_cluster, "10", "archive"),
            Cluster(clast_binary, tmp_path),
        )
        archive.endpoint = old_cluster.description["gateways"][1]["endpoint"]
        url = f"s3://{archive.bucket}"
        files = {
            key: generate_file(
                Random(key), b"10", [f"{key}{index:02x}".encode() for index in range(256)]
            )
            for key in "ABCDE"
        }
        files["C"] = files["C"].rjust(5 * MIB, b"\0")
        [record] = archive.pack_records(0, generate_samples(10))
        files["without-index"] = record.replace(b"HHZ", b"H\xc4Z")
        for key in ["A", "without-index"]:
            archive.store_file(key, [files[key]])
        archive.store_file("excluded", [files.pop("E")])
        archive.get_report("waveform", "exclude", f"{url}/excluded")
        upload = Upload(archive.s3_client, archive.bucket, "C")
        first_part = upload.upload_part(1, files["C"])

        # The gateway of the previous release serves what the current one stores.
        new_cluster.run_dev_command("kill", "gateway-0")
        new_cluster.run_dev_command("start", "gateway-0")
        archive.store_file("B", [files["B"]])
        old_answers = fetch_answers(archive)
        assert sum(map(bool, old_answers.values())) >= 30

        old_cluster.run_dev_command("down")
        new_cluster.run_dev_command("up")
        archive.cluster = new_cluster
        wait_until(
            lambda: archive.get_report("cluster", "format")["active_version"] > 1, "activation"
        )
        assert fetch_answers(archive) == old_answers

        upload.complete([first_part, upload.upload_part(2, files["D"])])
        files["C"] += files.pop("D")
        for counts in [(4, 1), (0, 5)]:
            report = archive.get_report("waveform", "reindex", url)
            assert (report["corrected_count"], report["current_count"]) == counts
        corrected_answers = fetch_answers(archive)
        assert (len(corrected_answers), corrected_answers["STA"]) == (82, files["without-index"])
        rebuild_catalog(new_cluster)
        assert fetch_answers(archive) == corrected_answers
        for key, content in files.items():
            archive.get_report("waveform", "exclude", f"{url}/{key}")
            archive.store_file(f"new-{key}", [content])
        assert fetch_answers(archive) == corrected_answers
