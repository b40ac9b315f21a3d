"""A superseded slot file is kept while it may be needed to decode a range."""

from contextlib import suppress

from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from support.cluster import start_cluster, wait_until
from support.disk_faults import inject_fault, install_shim
from support.processes import read_log
from support.records import FILE_DATA, corrupt_records, list_records
from support.s3 import generate_bytes, read_object

SERVER_NAMES = [*(f"node-{index}" for index in range(12)), "gateway-0"]
CLUSTER_OPTIONS = ["--profile=small", "--nodes=12", "--sites=3", "--gateways=1", "--cache-size=0"]
CLUSTER_OPTIONS += ["--catalog-shards=1", "--repair-delay=1s"]


def test_file_with_unreadable_sectors_restores_a_range_later(clast_binary, tmp_path):
    shim = str(install_shim(tmp_path, SERVER_NAMES))
    with start_cluster(clast_binary, tmp_path, *CLUSTER_OPTIONS, LD_PRELOAD=shim) as cluster:
        cluster.wait_for_latest_format()
        cluster.get_report("cluster", "set", "--rebalance", "off")
        client, data = cluster.create_client(), generate_bytes(100_000)
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="key", Body=data)
        (record,) = (record for record in list_records(cluster) if record.kind == FILE_DATA)

        def get_first_holder() -> str:
            return cluster.get_report("volume", "show", str(record.volume))["slots"][0]["node"]

        holder = get_first_holder()
        (path,) = tmp_path.glob(f"data/{holder}/volumes/{record.volume}-0-*.slot")
        content = path.read_bytes()
        cluster.run_dev_command("kill", holder)
        wait_until(lambda: get_first_holder() != holder, "the slot is repaired")
        corrupt_records(cluster, [record], range(5))
        corrupt_records(cluster, [record], range(8, 9))
        path.write_bytes(content)
        cluster.run_command("scrub", "--wait")

        bad_sector = {"bad_inode": path.stat().st_ino, "bad_offset": record.file_offset}
        with inject_fault(tmp_path, holder, **bad_sector, bad_sector_mask=1):
            cluster.run_dev_command("start", holder)
            wait_until(
                lambda: not path.exists() or "unreadable sectors" in read_log(cluster, "gateway-0"),
                "the file is examined",
            )
            assert path.exists()

        # The node forgets the error, and the gateway examines all files.
        cluster.run_dev_command("kill", holder, "gateway-0")
        cluster.run_dev_command("up")
        client = cluster.create_client(config=Config(retries={"total_max_attempts": 1}))

        def is_readable() -> bool:
            with suppress(BotoCoreError, ClientError):
                return read_object(client, "archive", "key") == data
            return False

        wait_until(is_readable, "the key is restored")
