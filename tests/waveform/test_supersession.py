"""A supersession never hides the last served version of a file."""

import json
from concurrent.futures import ThreadPoolExecutor

from support.raw_http import SignedRequest, hash_sha256
from support.waveforms import Archive, generate_samples


def store_record(archive: Archive, key: str, seed: int, station: str = "STA") -> bytes:
    [record] = archive.pack_records(0, generate_samples(100, seed), f"{station}..HHZ")
    archive.store_file(key, [record])
    return record


def supersede_key(archive: Archive, *keys: str):
    urls = (f"s3://{archive.bucket}/{key}" for key in keys)
    return archive.run_command("waveform", "supersede", *urls)


def test_successor_needs_a_record_with_samples(archive):
    record = store_record(archive, "old", 1)
    for key, content in [("truncated", record[:300]), ("dataless", b"000001V ".ljust(4096))]:
        archive.store_file(key, [content])
        assert "no miniSEED" in supersede_key(archive, "old", key).stderr
    assert archive.fetch_records() == record


def test_repeated_supersession_refuses_a_hidden_successor(archive):
    for seed, key in enumerate(["old", "new"]):
        store_record(archive, key, seed)
    assert [supersede_key(archive, "old", "new").returncode for _ in range(2)] == [0, 0]
    archive.get_report("waveform", "exclude", f"s3://{archive.bucket}/new")
    assert "itself excluded" in supersede_key(archive, "old", "new").stderr


def test_supersession_can_be_repeated_while_its_chain_ends_with_a_served_file(archive):
    records = [store_record(archive, key, seed) for seed, key in enumerate("abcd")]
    for keys in 2 * ["ab", "bc", "cd"]:
        assert (result := supersede_key(archive, *keys)).returncode == 0, result.stderr
    assert archive.fetch_records() == records[-1]
    archive.get_report("waveform", "exclude", f"s3://{archive.bucket}/d")
    assert "itself excluded" in supersede_key(archive, "a", "b").stderr


def test_concurrent_supersessions_by_one_file_need_no_retry(archive):
    def send_supersession(index: int) -> int:
        endpoint = archive.cluster.description["gateways"][index % 2]["endpoint"]
        url = f"{endpoint}/clast-admin/v1/supersession"
        command = {"bucket": archive.bucket, "old_key": str(index), "new_key": "merged"}
        body = json.dumps(command).encode()
        headers = {"x-amz-content-sha256": hash_sha256(body)}
        return SignedRequest(archive.cluster, "POST", url, headers).send(body).status

    merged, indices = store_record(archive, "merged", 1000), range(96)
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(lambda index: store_record(archive, str(index), index), indices))
        assert set(executor.map(send_supersession, indices)) == {200}
    assert archive.fetch_records() == merged


def test_concurrent_mutual_supersessions_keep_a_file(archive):
    for station in (f"S{index}" for index in range(8)):
        keys = [f"{station}.{seed}" for seed in range(2)]
        records = [store_record(archive, key, seed, station) for seed, key in enumerate(keys)]
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda pair: supersede_key(archive, *pair), [keys, keys[::-1]]))
        assert archive.fetch_records(sta=station) in records
