"""A crash of every process during a write, after which holders stay absent. No backup is used."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.backups import NARROW_PROFILE, NODE_NAMES, choose_absent_holders
from support.cluster import wait_until
from support.known_issues import check_behavior, known_issue
from support.processes import get_pid
from support.raw_http import SignedRequest
from support.records import send_request

GATEWAY_NAMES = ["gateway-0", "gateway-1"]
CLUSTER_OPTIONS = [
    "--gateways=2",
    "--catalog-shards=1",
    "--repair-delay=5s",
    "--site-outage-delay=5s",
]


@pytest.fixture
def cluster(start_small_cluster):
    with start_small_cluster(
        *CLUSTER_OPTIONS, node_count=9, profile=NARROW_PROFILE, CLAST_MAX_ACTIVE_VOLUMES="1"
    ) as cluster:
        cluster.wait_for_latest_format()
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="before", Body=b"before")
        yield cluster


def get_response(cluster, method: str, path: str, gateway_index: int = 0):
    endpoint = cluster.description["gateways"][gateway_index]["endpoint"]
    return SignedRequest(cluster, method, f"{endpoint}/{path}").send()


def crash_during_write(cluster) -> tuple[str, list[str]]:
    """Return the volume's ID and two holders that its tail needs. Only the first lacks it."""
    volumes = cluster.get_report("volume", "list")
    volume_id = next(volume["id"] for volume in volumes if volume["owner"] == "gateway-0")
    holders = choose_absent_holders(cluster, volume_id)
    # A paused leader would delay the write until the gateway has sealed the volume.
    leaders = [group["leader"] for group in cluster.get_report("status")["raft_groups"]]
    paused_holder, other_holder = sorted(holders, key=leaders.count)
    paths = list(cluster.directory.glob(f"data/*/volumes/{volume_id}-*.slot"))
    length = max(path.stat().st_size for path in paths)
    os.kill(get_pid(cluster, paused_holder), signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        # An empty object has no record other than its manifest copy.
        executor.submit(get_response, cluster, "PUT", "archive/interrupted")
        wait_until(
            lambda: sum(path.stat().st_size > length for path in paths) == len(paths) - 1,
            "every running holder has the manifest copy",
        )
        cluster.run_dev_command("kill", "--all")
    return str(volume_id), [paused_holder, other_holder]


def start_without_nodes(cluster, absent_nodes) -> None:
    cluster.run_dev_command("start", *(set(NODE_NAMES) - set(absent_nodes)))
    cluster.run_dev_command("start", *GATEWAY_NAMES)


def test_finalization_ends_the_refusals_on_every_gateway(cluster):
    volume_id, holders = crash_during_write(cluster)
    start_without_nodes(cluster, holders)
    for index in range(len(GATEWAY_NAMES)):
        wait_until(
            lambda index=index: (
                b"may be from a backup" in get_response(cluster, "GET", "archive/key", index).data
            ),
            "the gateway suspects the tail",
        )
    wait_until(
        lambda: "may be from a backup" in str(cluster.get_report("status")["stuck_volumes"]),
        "status reports that the volume is not being repaired",
    )
    assert cluster.run_command("volume", "finalize", volume_id).returncode != 0
    assert b"clast volume finalize" in get_response(cluster, "GET", "archive/key").data

    def are_absences_answered() -> bool:
        return all(
            get_response(cluster, "HEAD", "archive/interrupted", index).status == 404
            for index in range(len(GATEWAY_NAMES))
        )

    volume = cluster.get_report("volume", "finalize", volume_id, "--accept-data-loss")
    assert volume["is_finalized"]
    wait_until(are_absences_answered, "every gateway has seen the finalization")
    cluster.run_dev_command("kill", *GATEWAY_NAMES)
    cluster.run_dev_command("start", *GATEWAY_NAMES)
    wait_until(are_absences_answered, "the restarted gateways have no suspicion")

    cluster.run_dev_command("up")
    assert send_request(cluster, "GET", "archive/before").data == b"before"
    assert send_request(cluster, "PUT", "archive/after").status == 200


def test_holder_that_lacks_another_disk_does_not_count_as_absent(cluster):
    _, holders = crash_during_write(cluster)
    name = next(name for name in NODE_NAMES if name not in holders)
    data_directory = cluster.directory / "data"
    (data_directory / "unmounted").symlink_to("absent")
    directories = f"{data_directory / name},{data_directory / 'unmounted'}"
    cluster.run_dev_command("start", name, prefix=["env", f"CLAST_DATA_DIRECTORIES={directories}"])
    cluster.run_dev_command("start", *(set(NODE_NAMES) - {name, holders[1]}))
    cluster.run_dev_command("start", "gateway-0")
    wait_until(lambda: cluster.get_report("status")["faulty_disks"], "the disk is recorded")
    cluster.run_dev_command("kill", "gateway-0")
    cluster.run_dev_command("start", "gateway-0")
    assert send_request(cluster, "HEAD", "archive/interrupted").status == 404


@known_issue
def test_crash_without_a_restore_needs_no_operator(cluster):
    _, holders = crash_during_write(cluster)
    start_without_nodes(cluster, holders)
    assert send_request(cluster, "HEAD", "archive/before").status == 200
    status = get_response(cluster, "HEAD", "archive/interrupted").status
    check_behavior(status == 404, status)
