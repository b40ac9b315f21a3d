"""Files with an index of version 1 are served as before, until they are indexed again."""

import json
import subprocess
from random import Random

import pytest

from support.cluster import wait_until
from support.miniseed_generator import generate_file
from support.records import collect_new_records, rebuild_catalog
from support.s3 import MIB, Upload
from support.waveforms import Archive, generate_samples


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster() as cluster:
        yield cluster


def restart_gateways(cluster, **faults: bool) -> None:
    for name in ["gateway-0", "gateway-1"]:
        (cluster.directory / "config" / f"{name}.faults").write_text(json.dumps(faults))
        cluster.run_dev_command("kill", name)
    cluster.run_dev_command("up")


def fetch_answers(archive: Archive) -> dict[str, bytes]:
    """Return the successful answers. Version 1 cannot split some of its own blocks."""
    patterns = ["STA", *(f"{key}{digit:x}*" for key in "ABCDE" for digit in range(16))]
    responses = {name: archive.query_records(sta=name, format="original") for name in patterns}
    responses["availability"] = archive.query_availability()
    return {name: response.content for name, response in responses.items() if response.ok}


def test_unchanged_files_cost_no_write_and_an_interrupted_run_resumes(cluster, state_directory):
    restart_gateways(cluster, build_version_1_indices=True)
    archive, url = Archive(cluster, "11", "resumed"), "s3://resumed"
    # These records form many blocks, in more than one buffer of a read.
    records = archive.pack_records(0, generate_samples(300_000))
    for key in ["ordinary-1", "ordinary-2"]:
        archive.store_file(key, records)
    archive.store_file("unusual", [records[0].replace(b"HHZ", b"H\xc4Z")])
    with collect_new_records(cluster) as new_records:
        assert archive.get_report("waveform", "reindex", f"{url}/ordinary")["unchanged_count"] == 2
    assert (new_records, archive.get_index_report("ordinary-1")["index_version"]) == (set(), 1)

    restart_gateways(cluster, fail_manifest_copy=True)
    command = [cluster.binary, "waveform", "reindex", url]
    command += ["--cluster", cluster.directory / "cluster.json"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr.readline().startswith("examined ")
        [path] = state_directory.glob("clast/reindex-*")
        wait_until(
            lambda: json.loads(path.read_text())["last_key"] >= "ordinary-2",
            "the checkpoint has passed the unchanged files",
        )
        process.kill()
    assert "1 of 3 files failed" in archive.run_command("waveform", "reindex", url).stderr

    restart_gateways(cluster)
    # Only a run that starts at the first key can find this file.
    archive.store_file("ordinary-0", records)
    for file_count in [3, 4]:
        report = archive.get_report("waveform", "reindex", url)
        assert (report["unchanged_count"], sum(report.values())) == (2, file_count)
        assert not path.exists()
    assert archive.get_index_report("unusual")["index_version"] == 2
    # The revision has replaced no chunk.
    catalog_paths = cluster.directory.glob("data/*/raft/replicas/catalog*/**/*.jnl")
    journals = b"".join(path.read_bytes().rstrip(b"\0") for path in catalog_paths)
    assert (b"ReserveChange" in journals, b"AddReplacementChunks" in journals) == (True, False)


def test_old_indices_are_served_and_corrected(cluster):
    restart_gateways(cluster, build_version_1_indices=True)
    archive = Archive(cluster, "10", "archive")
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
    for key in ["A", "B", "without-index"]:
        archive.store_file(key, [files[key]])
    archive.store_file("excluded", [files.pop("E")])
    archive.get_report("waveform", "exclude", f"{url}/excluded")
    upload = Upload(archive.s3_client, archive.bucket, "C")
    first_part = upload.upload_part(1, files["C"])

    old_answers = fetch_answers(archive)
    assert sum(map(bool, old_answers.values())) >= 30

    restart_gateways(cluster)
    assert fetch_answers(archive) == old_answers

    upload.complete([first_part, upload.upload_part(2, files["D"])])
    files["C"] += files.pop("D")
    for counts in [(4, 1), (0, 5)]:
        report = archive.get_report("waveform", "reindex", url)
        assert (report["corrected_count"], report["current_count"]) == counts
    corrected_answers = fetch_answers(archive)
    assert (len(corrected_answers), corrected_answers["STA"]) == (82, files["without-index"])
    rebuild_catalog(cluster)
    assert fetch_answers(archive) == corrected_answers
    for key, content in files.items():
        archive.get_report("waveform", "exclude", f"{url}/{key}")
        archive.store_file(f"new-{key}", [content])
    assert fetch_answers(archive) == corrected_answers
