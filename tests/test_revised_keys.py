"""A key stays readable while a revision replaces its chunks or its time index."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from support.cluster import wait_until
from support.processes import count_events, get_pid
from support.s3 import MIB, NO_RETRIES, generate_bytes, read_object
from support.waveforms import Archive, generate_samples


def test_released_chunks_of_a_cached_manifest_are_read_during_an_election(start_small_cluster):
    options = ["--catalog-shards=1", "--repair-delay=1h", "--cache-size=0"]
    with start_small_cluster(*options) as cluster:
        writer, reader = cluster.create_client(0), cluster.create_client(1, NO_RETRIES)
        content = generate_bytes(MIB)
        writer.create_bucket(Bucket="archive")
        writer.put_object(Bucket="archive", Key="key", Body=content)
        assert read_object(reader, "archive", "key") == content
        [volume_id] = cluster.get_report("stat", "s3://archive/key")["volumes"]
        holder = cluster.get_report("volume", "show", str(volume_id))["slots"][0]["node"]
        cluster.run_dev_command("kill", holder)
        wait_until(lambda: cluster.get_report("status")["nodes_down"] == 1, "the holder is down")
        writer.put_object(Bucket="archive", Key="key", Body=content)
        cluster.run_dev_command("up")

        def is_released() -> bool:
            volume = cluster.get_report("volume", "show", str(volume_id))
            return bool(volume.get("released"))

        wait_until(is_released, "the first chunks are released")
        leader_pid = get_pid(cluster, cluster.get_report("status")["raft_groups"][1]["leader"])
        os.kill(leader_pid, signal.SIGSTOP)
        try:
            assert read_object(reader, "archive", "key") == content
        finally:
            os.kill(leader_pid, signal.SIGCONT)


def test_query_is_repeated_if_an_index_is_rebuilt_after_its_search(start_small_cluster):
    with start_small_cluster("--gateways=2", node_count=9) as cluster:
        cluster.set_gateway_faults(["pause_index_read"], [0])
        cluster.set_gateway_faults(["build_version_1_indices"], [1])
        cluster.run_dev_command("kill", "gateway-0", "gateway-1")
        cluster.run_dev_command("up")
        archive = Archive(cluster, "XX", "archive")
        archive.endpoint = f"{cluster.endpoint}/fdsnws/buckets/archive"
        [record] = archive.pack_records(0, generate_samples(100))
        # The two index versions differ for this channel code.
        body = record + record.replace(b"HHZ", b"H\xc4Z")
        cluster.create_client(1).put_object(Bucket="archive", Key="key", Body=body)

        with ThreadPoolExecutor(1) as executor:
            try:
                answer = executor.submit(archive.fetch_records, cha="HHZ")
                wait_until(lambda: count_events(cluster, "pause_index_read"), "the search is done")
                report = archive.get_report("waveform", "reindex", "s3://archive")
                assert report["corrected_count"] == 1
            finally:
                cluster.set_gateway_faults([])
            assert answer.result() == record
