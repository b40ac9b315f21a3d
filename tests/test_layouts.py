"""The grid layout on a running cluster, alone and beside volumes without cross groups."""

import shutil
from collections import Counter

import pytest

from support.cluster import Cluster, start_cluster, wait_until
from support.raw_http import read_metric
from support.records import recover_cluster
from support.s3 import MIB, NO_RETRIES, Upload, generate_bytes, read_object

BUCKET = "archive"
NO_REPAIR = ["--repair-delay", "10m", "--site-outage-delay", "10m"]
SLOT_COUNTS = {"grid": 50, "groups": 48}


def get_volume(cluster: Cluster, key: str) -> dict:
    [volume_id] = cluster.get_report("stat", f"s3://{BUCKET}/{key}")["volumes"]
    return cluster.get_report("volume", "show", str(volume_id))


def list_site_nodes(cluster: Cluster, site: str) -> list[str]:
    return [node["name"] for node in cluster.description["nodes"] if node["site"] == site]


def kill_nodes(cluster: Cluster, names: list[str]) -> None:
    cluster.run_dev_command("kill", *names)
    wait_until(lambda: cluster.get_report("status")["nodes_down"] == len(names), "they are down")


def count_runs(cluster: Cluster) -> Counter:
    causes = ["direct", "local_recovery", "global_recovery"]
    name = 'read_fetched_runs_total{{cause="{}"}}'
    return Counter({cause: read_metric(cluster, name.format(cause)) for cause in causes})


def set_layout(cluster: Cluster, layout: str) -> None:
    assert cluster.get_report("cluster", "set", "--layout", layout)["layout"] == layout


def test_grid_carries_reads_and_writes_through_the_loss_of_a_site(clast_binary, tmp_path):
    options = ["--gateways", "1", "--cache-size", "0", *NO_REPAIR]
    with start_cluster(clast_binary, tmp_path, *options) as cluster:
        client, data = cluster.create_client(0, NO_RETRIES), generate_bytes(64 * MIB)
        client.create_bucket(Bucket=BUCKET)
        client.put_object(Bucket=BUCKET, Key="before", Body=data)
        [stripe] = cluster.get_report("stat", f"s3://{BUCKET}/before")["stripes"]
        assert stripe["depth"] == 16
        # A part of half a stripe is not staged.
        upload = Upload(client, BUCKET, "parts")
        parts = upload.upload_parts([data[: 32 * MIB]])
        assert {volume["class"] for volume in cluster.get_report("volume", "list")} == {"archive"}
        upload.complete(parts)
        slots = get_volume(cluster, "before")["slots"]
        assert sorted(Counter(slot["site"] for slot in slots).values()) == [8, 8, 8, 8, 9, 9]

        # The first group has 9 slots, 6 of which are unit rows.
        nodes = list_site_nodes(cluster, slots[0]["site"])
        wait_until(
            lambda: cluster.run_command("cluster", "ok-to-stop", *nodes).returncode == 0,
            "the site may stop",
        )
        kill_nodes(cluster, nodes)
        durability = cluster.get_report("status")["durability"]
        assert (durability["min_loss_margin"], durability["min_readable_loss_margin"]) == (2, 2)

        previous_counts = count_runs(cluster)
        for start in range(0, len(data), 2 * MIB):
            actual = read_object(client, BUCKET, "before", Range=f"bytes={start}-{start + MIB - 1}")
            assert actual == data[start : start + MIB]
        assert count_runs(cluster) - previous_counts == {"direct": 26, "local_recovery": 6 * 5}

        client = cluster.create_client()
        client.put_object(Bucket=BUCKET, Key="during", Body=data[:MIB])
        assert read_object(client, BUCKET, "during") == data[:MIB]
        slots = get_volume(cluster, "during")["slots"]
        assert list(Counter(slot["site"] for slot in slots).values()) == [10] * 5

        # With 49 nodes, only the smaller layout fits.
        kill_nodes(cluster, [*nodes, slots[0]["node"]])
        client.put_object(Bucket=BUCKET, Key="fallback", Body=data[:MIB])
        assert get_volume(cluster, "fallback")["layout"] == "groups"
        assert read_object(client, BUCKET, "before") == data


def test_sites_reboot_in_turn_without_repair_while_rebalancing_is_off(clast_binary, tmp_path):
    with start_cluster(clast_binary, tmp_path, "--gateways", "1", *NO_REPAIR) as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        client, data = cluster.create_client(), generate_bytes(MIB)
        client.create_bucket(Bucket=BUCKET)
        sites = ["site-1", "site-2"]
        for site in sites:
            nodes = list_site_nodes(cluster, site)
            wait_until(
                lambda nodes=nodes: (
                    cluster.run_command("cluster", "ok-to-stop", *nodes).returncode == 0
                ),
                f"{site} may stop",
            )
            kill_nodes(cluster, nodes)
            client.put_object(Bucket=BUCKET, Key=site, Body=data)
            # This volume would not survive the next site and one more node.
            slots = get_volume(cluster, site)["slots"]
            assert list(Counter(slot["site"] for slot in slots).values()) == [10] * 5
            cluster.run_dev_command("start", *nodes)
        assert all(read_object(client, BUCKET, site) == data for site in sites)


def test_both_layouts_are_recovered_with_minted_rows_and_ten_holders_absent(clast_binary, tmp_path):
    options = ["--gateways", "1", "--repair-delay", "1s", "--layout", "groups"]
    with start_cluster(clast_binary, tmp_path, *options, CLAST_MAY_BOOTSTRAP="true") as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket=BUCKET)
        contents = {
            layout: generate_bytes(5 * MIB + count) for layout, count in SLOT_COUNTS.items()
        }
        for layout in ["groups", "grid"]:
            set_layout(cluster, layout)
            client.put_object(Bucket=BUCKET, Key=layout, Body=contents[layout])
            assert len(get_volume(cluster, layout)["slots"]) == SLOT_COUNTS[layout]

            exported = cluster.get_report(
                "fragment", "export", f"s3://{BUCKET}/{layout}", "--chunk", "0",
                "--output-dir", tmp_path / layout,
            )  # fmt: skip
            assert (len(exported["files"]), exported["skipped_slots"]) == (SLOT_COUNTS[layout], [])

        # A repair draws a fresh row for a slot outside the cross groups.
        original = get_volume(cluster, "grid")["slots"]
        minted = [index for index, slot in enumerate(original) if slot["cross_group"] is None]
        victims = []
        for index in minted[-2:]:
            victims.append(get_volume(cluster, "grid")["slots"][index]["node"])
            kill_nodes(cluster, victims)
            wait_until(
                lambda: cluster.get_report("status")["degraded_volume_count"] == 0,
                "repair is complete",
            )
        repaired = get_volume(cluster, "grid")["slots"]
        changed = [
            index
            for index, slot in enumerate(repaired)
            if slot["coefficients"] != original[index]["coefficients"]
        ]
        assert changed
        assert set(changed) <= set(minted)

        cluster.run_dev_command("kill", "--all")
        for path in cluster.directory.glob("data/*/raft"):
            shutil.rmtree(path)
        holders = [slot["node"] for slot in repaired]
        absent = [holders[index] for index in [*changed, *range(1, 20, 2)]]
        absent = list(dict.fromkeys(absent[1:]))[:10]
        present = [name for name in holders if name not in absent]
        spares = {node["name"] for node in cluster.description["nodes"]} - {*holders, *victims}
        recover_cluster(cluster, [*present, *spares], "--accept-data-loss")
        cluster.run_dev_command("up")

        def are_files_readable() -> bool:
            listing = cluster.run_command("ls", f"s3://{BUCKET}/")
            return all(layout in listing.stdout for layout in contents)

        wait_until(are_files_readable, "both files are listed")
        for layout, content in contents.items():
            assert read_object(client, BUCKET, layout) == content
            assert get_volume(cluster, layout)["layout"] == layout


@pytest.mark.parametrize(
    ("options", "reason"),
    [
        (["--sites", "2"], "at most 3 in each site"),
        (["--repair-mode", "fresh"], "repair_mode is fresh"),
        (["--profile", "4,3,3,2,256KiB"], "only the default and the small profile"),
    ],
)
def test_cluster_without_a_grid_stores_groups_and_says_why(clast_binary, tmp_path, options, reason):
    defaults = {"--profile": "small", "--nodes": "12", "--sites": "3", "--gateways": "1"}
    arguments = [word for pair in (defaults | dict([options])).items() for word in pair]
    with start_cluster(clast_binary, tmp_path, *arguments) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket=BUCKET)
        client.put_object(Bucket=BUCKET, Key="key", Body=b"content")
        assert get_volume(cluster, "key")["layout"] == "groups"
        result = cluster.run_command("cluster", "set", "--layout", "grid")
        assert result.returncode != 0
        assert reason in result.stderr
