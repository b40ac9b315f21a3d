"""`put --supersede` follows the recorded versions of a key."""

import re
from pathlib import Path

import pytest
from obspy import UTCDateTime

from support.waveforms import Archive, generate_samples


class LocalDirectory:
    """Files of one record each, which are uploaded to the bucket of `archive`."""

    def __init__(self, archive: Archive, path):
        self.archive, self.path, self.url = archive, path, f"s3://{archive.bucket}/"

    def pack_record(self, seed: int, station: str = "STA") -> bytes:
        return self.archive.pack_records(0, generate_samples(100, seed), f"{station}..HHZ")[0]

    def put_file(self, name: str, content: bytes):
        (self.path / name).write_bytes(content)
        return self.archive.run_command("put", "--supersede", self.path, self.url)

    def put_version(self, seed: int, name: str = "day", station: str = "STA") -> bytes:
        record = self.pack_record(seed, station)
        result = self.put_file(name, record)
        assert result.returncode == 0, result.stderr
        return record

    def correct_keys(self, action: str, *keys: str) -> None:
        self.archive.get_report("waveform", action, *(self.url + key for key in keys))


@pytest.fixture
def directory(archive, tmp_path):
    return LocalDirectory(archive, tmp_path)


def test_unrelated_file_with_the_name_of_a_version_stays_served(archive, directory):
    directory.put_version(1)
    unrelated = directory.put_version(2, "day#2", "ZZZ")
    for seed in [1, 3, 4]:
        assert directory.put_version(seed) + unrelated == archive.fetch_records()
    result = directory.put_file("day#4", directory.pack_record(5, "YYY"))
    assert "holds a version of another file" in result.stderr


def test_versions_of_an_unrelated_former_successor_stay_served(archive, directory):
    directory.put_version(1)
    directory.put_version(2, "day#2", "ZZZ")
    directory.correct_keys("supersede", "day", "day#2")
    directory.correct_keys("include", "day")
    for seed in [3, 5]:
        unrelated = directory.put_version(seed, "day#2", "ZZZ")
        assert directory.put_version(seed + 1) + unrelated == archive.fetch_records()


def test_overlapping_successor_of_a_former_successor_does_not_stay_served(archive, directory):
    directory.put_version(1)
    archive.store_file("day#2", [directory.pack_record(2)])
    archive.store_file("fix", [directory.pack_record(3)])
    directory.correct_keys("supersede", "day", "day#2")
    directory.correct_keys("supersede", "day#2", "fix")
    directory.correct_keys("include", "day")
    result = directory.put_file("day", directory.pack_record(4))
    assert f"clast waveform exclude {directory.url}fix" in result.stderr
    directory.correct_keys("exclude", "fix")
    assert directory.put_version(4) == archive.fetch_records()


def test_unchanged_file_keeps_manual_corrections(archive, directory):
    first, second = directory.put_version(1), directory.put_version(2)
    directory.correct_keys("include", "day")
    directory.put_version(2)
    assert archive.fetch_records() == first + second
    directory.correct_keys("supersede", "day#2", "day")
    directory.put_version(2)
    assert archive.fetch_records() == first
    assert directory.put_version(3) == archive.fetch_records()


def test_changed_file_replaces_a_manual_successor_unless_that_is_shared(archive, directory):
    directory.put_version(1)
    archive.store_file("backfilled", [directory.pack_record(2)])
    directory.correct_keys("supersede", "day", "backfilled")
    assert directory.put_version(3) == archive.fetch_records()

    merged = directory.pack_record(4) + directory.pack_record(4, "ZZZ")
    archive.store_file("other", [directory.pack_record(5, "ZZZ")])
    archive.store_file("merged", [merged])
    for key in ["day#2", "other"]:
        directory.correct_keys("supersede", key, "merged")
    assert 'also replaces "other"' in directory.put_file("day", directory.pack_record(6)).stderr
    assert archive.fetch_records() == merged


def test_version_without_samples_does_not_block_the_next(archive, directory):
    first = directory.put_version(1)
    assert "no miniSEED" in directory.put_file("day", b"").stderr
    assert archive.fetch_records() == first
    assert directory.put_version(2) == archive.fetch_records()


def test_version_of_an_interrupted_run_is_replaced_by_the_next(archive, directory):
    directory.put_version(1)
    body = directory.pack_record(2)
    archive.s3_client.put_object(
        Bucket=archive.bucket, Key="day#2", Body=body, Tagging="clast-version=2"
    )
    assert directory.put_version(3) == archive.fetch_records()


def test_unchanged_file_keeps_a_later_successor_of_an_old_version(archive, directory):
    directory.put_version(1)
    directory.put_version(2)
    archive.store_file("corrected", [directory.pack_record(3)])
    directory.correct_keys("supersede", "day", "corrected")
    served = archive.fetch_records()
    directory.put_version(2)
    assert archive.fetch_records() == served
    assert directory.put_version(4) == archive.fetch_records()


def test_successor_with_a_large_number_causes_no_search_of_all_lower_ones(archive, directory):
    directory.put_version(1)
    archive.store_file("day#20250314", [directory.pack_record(2)])
    directory.correct_keys("supersede", "day", "day#20250314")
    assert directory.put_version(3) == archive.fetch_records()


@pytest.mark.parametrize("first_station", ["STA", "TYPO"])
def test_untagged_version_of_an_interrupted_release_is_replaced(archive, directory, first_station):
    """The command stores nothing until the user has run the command that it names."""
    first = directory.put_version(1, station=first_station)
    archive.store_file("day#2", [directory.pack_record(2)])
    served = archive.fetch_records()
    assert directory.put_file("day", first).returncode == 0

    result = directory.put_file("day", directory.pack_record(3))
    assert (result.returncode, archive.fetch_records()) == (1, served)
    archive.get_report(*re.search("`clast (.*)`", result.stderr)[1].split())
    assert directory.put_version(3) == archive.fetch_records()


def test_untagged_file_that_overlaps_by_one_sample_stays_served(archive, directory):
    first = directory.put_version(1)
    [channel] = archive.get_index_report("day")["channels"]
    start_seconds = UTCDateTime(channel["end"]) - UTCDateTime(channel["start"])
    [adjacent] = archive.pack_records(start_seconds, generate_samples(100, 2))
    archive.store_file("day#2", [adjacent])

    result = directory.put_file("day", first)
    assert (result.returncode, archive.fetch_records()) == (0, first + adjacent)
    result = directory.put_file("day", changed := directory.pack_record(3))
    assert (result.returncode, archive.fetch_records()) == (0, changed + adjacent)


def test_untagged_file_of_another_time_or_with_a_local_source_stays_served(archive, directory):
    directory.put_version(1)
    [later] = archive.pack_records(3600, generate_samples(100))
    archive.store_file("day#2", [later])
    assert directory.put_version(2) + later == archive.fetch_records()

    directory.put_version(3, "shot", "ZZZ")
    sibling = directory.put_version(4, "shot#2", "ZZZ")
    path = directory.path / "shot"
    path.write_bytes(changed := directory.pack_record(5, "ZZZ"))
    archive.get_report("put", "--supersede", path, directory.url)
    assert archive.fetch_records(sta="ZZZ") in (sibling + changed, changed + sibling)


@pytest.mark.parametrize("suffix", [str(2**64 - 1), "1"])
def test_successor_whose_suffix_is_no_version_number_is_replaced(archive, directory, suffix):
    directory.put_version(1)
    archive.store_file(f"day#{suffix}", [directory.pack_record(2)])
    directory.correct_keys("supersede", "day", f"day#{suffix}")
    assert directory.put_version(3) == archive.fetch_records()
    assert archive.get_index_report(f"day#{suffix}")["superseded_by"] == "day#2"


def test_downloaded_tree_reverts_no_version(archive, directory):
    directory.put_version(1)
    latest, restored = directory.put_version(2), directory.path / "restored"
    archive.get_report("get", directory.url, restored)
    archive.get_report("put", "--supersede", restored, directory.url)
    assert archive.fetch_records() == latest


def test_downloaded_tree_reverts_no_version_that_is_newer_than_the_tree(archive, directory):
    directory.put_version(1)
    directory.put_version(2)
    restored = directory.path.with_name(f"{directory.path.name}-restored")
    archive.get_report("get", directory.url, restored)
    latest = directory.put_version(3)
    result = archive.run_command("put", "--supersede", restored, directory.url)
    assert (result.returncode, archive.fetch_records()) == (1, latest)

    archive.get_report("get", f"{directory.url}day#3", re.search('as "(.*?)"', result.stderr)[1])
    archive.get_report("put", "--supersede", restored, directory.url)
    assert archive.fetch_records() == latest


def test_restored_first_content_in_a_downloaded_tree_is_not_skipped(archive, directory):
    first = directory.put_version(1)
    (directory.path / "day#2").write_bytes(directory.put_version(2))
    edited = directory.put_version(3)
    result = directory.put_file("day", first)
    assert (result.returncode, archive.fetch_records()) == (1, edited)

    Path(re.search(r'remove \["(.*?)"', result.stderr)[1]).unlink()
    assert directory.put_version(1) == archive.fetch_records()


def test_first_content_is_restored_beside_the_successor_of_an_undone_supersession(
    archive, directory
):
    directory.put_version(1)
    unrelated = directory.put_version(2, "day#2", "ZZZ")
    directory.correct_keys("supersede", "day", "day#2")
    directory.correct_keys("include", "day")
    for seed in [1, 3, 1, 1]:
        assert directory.put_version(seed) + unrelated == archive.fetch_records()


@pytest.mark.parametrize("is_rolled_back", [True, False])
def test_downloaded_untagged_version_does_not_stay_served(archive, directory, is_rolled_back):
    """An earlier release stored three versions, and the user has included the second again."""
    directory.put_version(1)
    for number, previous in [(2, "day"), (3, "day#2")]:
        archive.store_file(f"day#{number}", [record := directory.pack_record(number)])
        (directory.path / f"day#{number}").write_bytes(record)
        directory.correct_keys("supersede", previous, f"day#{number}")
    directory.correct_keys("include", "day#2")
    if is_rolled_back:
        directory.correct_keys("supersede", "day#3", "day#2")
    else:
        served = archive.fetch_records()
        result = directory.put_file("day", directory.pack_record(4))
        assert (result.returncode, archive.fetch_records()) == (1, served)
        archive.get_report(*re.search("`clast (.*)`", result.stderr)[1].split())
    for seed in [4, 5]:
        assert directory.put_version(seed) == archive.fetch_records()


def test_outdated_tree_with_an_undone_untagged_version_reverts_nothing(archive, directory):
    first = directory.put_version(1)
    archive.store_file("day#2", [second := directory.pack_record(2)])
    directory.correct_keys("supersede", "day", "day#2")
    directory.correct_keys("include", "day")
    directory.correct_keys("exclude", "day#2")
    latest = directory.put_version(3)
    (directory.path / "day#2").write_bytes(second)
    assert directory.put_file("day", first).returncode == 1
    assert archive.fetch_records() == latest


def test_downloaded_tree_completes_an_interrupted_supersession(archive, directory):
    directory.put_version(1)
    latest, restored = directory.pack_record(2), directory.path / "restored"
    archive.s3_client.put_object(
        Bucket=archive.bucket, Key="day#2", Body=latest, Tagging="clast-version=2"
    )
    archive.get_report("get", directory.url, restored)
    archive.get_report("put", "--supersede", restored, directory.url)
    assert archive.fetch_records() == latest


@pytest.mark.parametrize("other_key", ["other", "day#2"])
def test_successor_of_an_undone_supersession_stays_served(archive, directory, other_key):
    directory.put_version(1)
    archive.store_file(other_key, [unrelated := directory.pack_record(2, "ZZZ")])
    directory.correct_keys("supersede", "day", other_key)
    directory.correct_keys("include", "day")
    for seed in [3, 4]:
        assert directory.put_version(seed) + unrelated == archive.fetch_records()


@pytest.mark.parametrize("station", ["ZZZ", "STA"])
def test_untagged_file_that_an_earlier_release_hid_stays_included(archive, directory, station):
    """That release took `day#2` for a version. If it overlaps, the user must decide."""
    directory.put_version(1)
    archive.store_file("day#2", [included := directory.pack_record(2, station)])
    archive.store_file("day#3", [directory.pack_record(3)])
    directory.correct_keys("supersede", "day", "day#2")
    directory.correct_keys("supersede", "day#2", "day#3")
    directory.correct_keys("include", "day#2")
    if station == "STA":
        result = directory.put_file("day", directory.pack_record(4))
        assert (result.returncode, included in archive.fetch_records()) == (1, True)
        archive.get_report(*re.search("`clast (.*)`", result.stderr)[1].split())
        included = b""
    assert directory.put_version(4) + included == archive.fetch_records()
