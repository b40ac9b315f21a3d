"""A new volume is opened at the addresses that its holders have when it is created."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import wait_until
from support.processes import count_events, read_log
from support.s3 import Upload

FAULT = "pause_volume_creation"


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster("--gateways=1", node_count=9) as cluster:
        cluster.wait_for_latest_format()
        yield cluster


def test_holder_that_registers_before_the_creation_is_called_at_its_new_address(
    cluster, client, bucket
):
    client.put_object(Bucket=bucket, Key="key", Body=b"data")
    upload = Upload(client, bucket, "staged")
    cluster.set_faults("gateway-0", {FAULT: True})
    # A process reads its faults before it starts any task.
    cluster.run_dev_command("kill", "gateway-0")
    cluster.run_dev_command("up")
    log_path = cluster.directory / "logs/moved.log"
    command = [cluster.binary, "node", "--config=config/node-3.toml", "--listen=127.0.0.1:0"]
    with ThreadPoolExecutor() as pool, log_path.open("w") as log:
        # A short part needs a staging volume, which is always new.
        part = pool.submit(upload.upload_part, 1, b"data")
        wait_until(lambda: count_events(cluster, FAULT), "the gateway has checked the holders")
        cluster.run_dev_command("kill", "node-3")
        with subprocess.Popen(command, cwd=cluster.directory, stderr=log) as process:
            try:
                wait_until(lambda: "node is ready" in read_log(cluster, "moved"), "it is ready")
                cluster.set_faults("gateway-0", {})
                part.result()
                volumes = cluster.get_report("volume", "list")
                first = next(volume for volume in volumes if volume["class"] == "staging")
                assert first["committed_length"] > 0
            finally:
                process.kill()
